package org.tarnwell.replication.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.FreezeHistory;
import org.tarnwell.replication.storage.MemoryStore;

/** The freezes after which ledgers compare their channels before any debit. */
class FreezeHistoryTest {
  private static final long FROZEN_AT = 10;
  private static final UpdateId BASE = new UpdateId(0, 1, 7, Hash.ZERO);
  private static final FreezeHistory.Freeze NO_FREEZE = new FreezeHistory.Freeze(0, 0, 0, false);

  private final ChainFixture fixture = new ChainFixture();

  private EpochRecord createEpoch(
      int epoch, long registeredAt, @Nullable UpdateId end, long endedAt) {
    EpochRecord first = fixture.getEpoch(0);
    return new EpochRecord(
        0,
        epoch,
        first.operator(),
        first.operatorKey(),
        first.members(),
        end == null ? EpochRecord.State.ACTIVE : EpochRecord.State.ENDED,
        registeredAt,
        end == null ? 0 : FROZEN_AT,
        Hash.ZERO,
        end == null ? BASE : first.start(),
        end,
        first.operatorAccount(),
        endedAt);
  }

  /** Only format 4 publishes witnessSets. */
  private FreezeHistory.Freeze getFreeze(long resumedAt, List<WitnessSet> witnessSets) {
    LedgerRecord old = fixture.getLedger(0);
    LedgerRecord ledger =
        new LedgerRecord(
            0,
            old.fee(),
            0,
            old.quorumSize(),
            old.createdAt(),
            2,
            0,
            3,
            old.stake(),
            old.vault(),
            null,
            null,
            List.of(),
            List.of(),
            List.of());
    List<EpochRecord> epochs =
        List.of(createEpoch(1, 1, BASE, resumedAt), createEpoch(2, resumedAt, null, 0));
    Block block =
        new Block(
            1,
            Hash.ZERO,
            0,
            List.of(),
            List.of(),
            List.of(ledger),
            epochs,
            List.of(),
            List.of(),
            List.of(),
            0,
            List.of(),
            null,
            witnessSets.isEmpty() ? 3 : 4,
            witnessSets,
            List.of(),
            null);
    ChainView view = new ChainView(new MemoryStore(), fixture.createSettings(0));
    assertThat(view.applyBlock(new SignedBlock(block, fixture.signers.getLast().signRecord(block))))
        .isTrue();
    return new FreezeHistory(view).getNewestFreeze(ledger);
  }

  @Test
  void timeoutOfAnEarlierFormatMayHaveLostAnUpdate() {
    assertThat(getFreeze(FROZEN_AT + 3, List.of()))
        .isEqualTo(new FreezeHistory.Freeze(FROZEN_AT + 3, FROZEN_AT, BASE.height(), false));
  }

  @Test
  void freezeThatEndedInItsFirstBlockLostNothing() {
    assertThat(getFreeze(FROZEN_AT, List.of())).isEqualTo(NO_FREEZE);
  }

  @Test
  void endorsedFreezeOfAnyLengthLostNothing() {
    WitnessSet witnesses = Objects.requireNonNull(fixture.view.findWitnessSet(0, 1));
    assertThat(getFreeze(FROZEN_AT + 3, List.of(witnesses))).isEqualTo(NO_FREEZE);
  }
}
