package org.tarnwell.server.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;

class OverviewIndexTest implements ChainReader {
  private static final Signature SIGNATURE = Signature.wrapArray(new byte[Signature.LENGTH]);
  private static final PublicKey KEY = PublicKey.wrapArray(new byte[PublicKey.LENGTH]);

  private OverviewIndex index = new OverviewIndex();
  private long height;

  @Test
  void buildsTimelineFromEvidenceOnAnotherLedgerToWinnerAcrossRestore() {
    SignedAttestation vote =
        new SignedAttestation(
            new Attestation(Attestation.Kind.VOTE, new UpdateId(9, 1, 5, Hash.ZERO)), 1, SIGNATURE);
    addBlock(List.of(new Transaction.Equivocation(vote, vote)), List.of(), List.of(), List.of());
    byte[] snapshot = Encoding.encodeValue(Overview.History.class, index.getHistory());
    index = new OverviewIndex();
    index.restoreSnapshot(snapshot);
    addBlock(List.of(createFreeze(0)), List.of(createLedger(1)), List.of(), List.of());
    // An epoch that saved nothing has an update of its predecessor as its base.
    TakeoverOutcome outcome =
        new TakeoverOutcome(
            3,
            new UpdateId(0, 0, 1, Hash.ZERO),
            Verdict.FRAUD,
            Hash.ZERO,
            List.of(3, 2),
            List.of());
    addBlock(List.of(), List.of(createLedger(1)), List.of(outcome), List.of());
    addBlock(
        List.of(),
        List.of(createLedger(2)),
        List.of(),
        List.of(
            new StakeEvent(0, 2, 2, StakeEvent.Kind.POSTED, 50),
            new StakeEvent(0, 1, 3, StakeEvent.Kind.AWARDED, 50)));
    addBlock(List.of(), List.of(createLedger(3)), List.of(), List.of());

    assertThat(index.getHistory().takeovers()).hasSize(1);
    assertThat(index.getHistory().takeovers().getFirst().events())
        .map(event -> event.height() + " " + event.kind() + " " + event.operators())
        .containsExactly(
            "1 EQUIVOCATION [1]",
            "2 REPORTS [3]",
            "3 LOTTERY [3, 2]",
            "4 WINNER [2]",
            "4 STAKE_AWARDED [3]");
    assertThat(index.getHistory().blocks())
        .map(Overview.BlockUsage::takeovers)
        .containsExactly(1, 1, 0, 0, 0);
  }

  @Test
  void followsAVacancyThroughAFreezeUntilTheOperatorChanges() {
    Vacancy unranked =
        new Vacancy(Vacancy.Cause.SILENCE, 1, 1, List.of(), 0, List.of(), List.of(), -1);
    Vacancy ranked =
        new Vacancy(Vacancy.Cause.SILENCE, 1, 1, List.of(), 3, List.of(2, 3), List.of(), -1);
    addBlock(
        List.of(),
        List.of(createLedger(1, unranked)),
        List.of(),
        List.of(new StakeEvent(0, 1, 1, StakeEvent.Kind.SEIZED, 50)));
    addBlock(List.of(), List.of(createLedger(1, ranked)), List.of(), List.of());
    addBlock(List.of(createFreeze(0)), List.of(createLedger(101, ranked)), List.of(), List.of());
    addBlock(List.of(), List.of(createLedger(102)), List.of(), List.of());

    assertThat(index.getHistory().takeovers())
        .flatMap(Overview.Timeline::events)
        .map(event -> event.height() + " " + event.kind() + " " + event.operators())
        .containsExactly("1 STAKE_SEIZED [1]", "2 LOTTERY [2, 3]", "3 REPORTS [3]", "4 WINNER [2]");
  }

  @Test
  void keepsOnlyTheNewestBlocksAndTakeovers() {
    for (int ledger = 0; ledger < 250; ledger++) {
      addBlock(List.of(createFreeze(ledger)), List.of(), List.of(), List.of());
    }
    assertThat(index.getHistory().blocks()).hasSize(OverviewIndex.MAX_BLOCKS);
    assertThat(index.getHistory().takeovers()).hasSize(OverviewIndex.MAX_TAKEOVERS);
    assertThat(index.getHistory().takeovers().getLast().ledger()).isEqualTo(249);
  }

  private void addBlock(
      List<Transaction> transactions,
      List<LedgerRecord> ledgers,
      List<TakeoverOutcome> outcomes,
      List<StakeEvent> stakeEvents) {
    index.addBlock(
        new Block(
            ++height,
            Hash.ZERO,
            0,
            transactions,
            List.of(),
            ledgers,
            List.of(),
            outcomes,
            List.of(),
            stakeEvents,
            0,
            List.of()),
        this);
  }

  private static Transaction createFreeze(int ledger) {
    Report report =
        new Report(
            ledger,
            1,
            3,
            null,
            List.of(),
            null,
            Verdict.UNRESPONSIVE,
            null,
            List.of(),
            false,
            null);
    return new Transaction.Freeze(List.of(new SignedReport(report, SIGNATURE)));
  }

  private static LedgerRecord createLedger(int currentEpoch) {
    return createLedger(currentEpoch, null);
  }

  private static LedgerRecord createLedger(int currentEpoch, @Nullable Vacancy vacancy) {
    return new LedgerRecord(
        0,
        1,
        0,
        3,
        1,
        currentEpoch,
        0,
        currentEpoch + 1,
        50,
        new Vault(0, 0, 0, 0, 0),
        null,
        vacancy,
        List.of(),
        List.of(),
        List.of());
  }

  /** The operator of each epoch has the epoch's number modulo 100 as its id. */
  @Override
  public EpochRecord findEpoch(int ledger, int epoch) {
    return new EpochRecord(
        ledger,
        epoch,
        epoch % 100,
        KEY,
        List.of(),
        EpochRecord.State.ACTIVE,
        1,
        0,
        Hash.ZERO,
        null,
        null);
  }

  @Override
  public long getHeight() {
    return height;
  }

  @Override
  public @Nullable LedgerRecord findLedger(int ledger) {
    return null;
  }

  @Override
  public @Nullable OperatorRecord findOperator(int operator) {
    return null;
  }

  @Override
  public Hash findBlockHash(long blockHeight) {
    return null;
  }

  @Override
  public List<VaultEvent> listVaultEvents(int ledger, long afterHeight, long throughHeight) {
    return List.of();
  }
}
