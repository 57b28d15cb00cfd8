package org.tarnwell.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

final class EventIdsTest {
  private static final Address WALLET = new Address(0, PublicKey.wrapArray(new byte[32]));
  private static final UUID ID = new UUID(1, 2);

  /** Every field that a repeat can change derives from position. */
  private static Result.WalletEntry createEntry(
      EntryType type, UUID id, int peer, String memo, long position) {
    return new Result.WalletEntry(
        WALLET.key(),
        position,
        Hash.ZERO,
        position,
        type,
        5,
        position,
        position,
        id,
        new Address(peer, WALLET.key()),
        position,
        memo,
        position,
        new UUID(position, position << 32));
  }

  private static String deriveId(EntryType type, UUID id, int peer, String memo, long position) {
    return EventIds.deriveId(WALLET, createEntry(type, id, peer, memo, position));
  }

  @ParameterizedTest
  @EnumSource(names = {"DEBIT", "CREDIT", "REFUND", "DEPOSIT", "WITHDRAWAL"})
  void repeatedPaymentKeepsItsId(EntryType type) {
    String repeatedMemo = type == EntryType.WITHDRAWAL ? "Repeats a paid withdrawal" : "";

    assertThat(deriveId(type, ID, 1, repeatedMemo, 8)).isEqualTo(deriveId(type, ID, 1, "", 7));
  }

  @Test
  void differentEventsHaveDifferentIds() {
    assertThat(
            List.of(
                deriveId(EntryType.CREDIT, ID, 1, "", 7),
                deriveId(EntryType.CREDIT, ID, 2, "", 7),
                deriveId(EntryType.CREDIT, ID, 1, "other", 7),
                deriveId(EntryType.CREDIT, new UUID(1, 3), 1, "", 7),
                deriveId(EntryType.DEBIT, ID, 1, "", 7),
                deriveId(EntryType.DEPOSIT, new UUID(0, 0), 1, "", 7),
                deriveId(EntryType.DEPOSIT, new UUID(0, 0), 1, "", 8)))
        .doesNotHaveDuplicates();
  }

  @Test
  void entryOfFormatFourKeepsItsReleasedId() {
    Result.WalletEntry entry =
        new Result.WalletEntry(
            WALLET.key(),
            1,
            Hash.ZERO,
            1,
            EntryType.CREDIT,
            5,
            0,
            5,
            ID,
            WALLET,
            1,
            "",
            1,
            new UUID(7, 7));

    assertThat(EventIds.deriveId(WALLET, entry)).isEqualTo("evt_" + entry.computeHash());
  }
}
