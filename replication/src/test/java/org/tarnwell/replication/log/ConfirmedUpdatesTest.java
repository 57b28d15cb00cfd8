package org.tarnwell.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.storage.MemoryStore;

final class ConfirmedUpdatesTest {
  private static final UpdateId UPDATE = new UpdateId(0, 1, 5, Hash.ZERO);

  private final MemoryStore store = new MemoryStore();
  private final ConfirmedUpdates confirmed = new ConfirmedUpdates(store, 0);

  @Test
  void confirmationOfASiblingRulesOutAnUpdate() {
    assertThat(confirmed.mayHaveConfirmed(UPDATE)).isFalse();

    confirmed.addUpdate(new UpdateId(0, 1, 5, Hashing.hashBytes(new byte[1])));

    assertThat(confirmed.mayHaveConfirmed(UPDATE)).isFalse();
    assertThat(confirmed.hasRoomFor(UPDATE)).isFalse();
  }

  @Test
  void replacedRecordMayHaveBeenAConfirmation() {
    for (long height = UPDATE.height(); height < 10 * LedgerHead.WINDOW; height++) {
      confirmed.addUpdate(new UpdateId(0, 1, height, Hash.ZERO));
    }
    ConfirmedUpdates restarted = new ConfirmedUpdates(store, 0);

    assertThat(restarted.containsUpdate(UPDATE)).isFalse();
    assertThat(restarted.mayHaveConfirmed(UPDATE)).isTrue();
    assertThat(restarted.mayHaveConfirmed(new UpdateId(0, 2, 5, Hash.ZERO))).isFalse();
  }
}
