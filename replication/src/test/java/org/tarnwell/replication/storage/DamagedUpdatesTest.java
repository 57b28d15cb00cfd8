package org.tarnwell.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;

class DamagedUpdatesTest {
  private static Header createHeader(int epoch) {
    Totals totals = new Totals(0, 0, 0, 0, 0, 0, 0);
    return new Header(
        0, epoch, 1, Hash.ZERO, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, totals, 0);
  }

  @Test
  void updateOfAForkDoesNotCountAsServed() {
    Header forked = createHeader(1);
    Header committed = createHeader(2);
    LedgerLog log = new LedgerLog(new MemoryStore(), 0);
    Update update =
        new Update(
            committed,
            Signature.wrapArray(new byte[Signature.LENGTH]),
            new UpdateBody(List.of(), List.of()));
    log.appendUpdate(new ExecutedUpdate(update, List.of()), ResultStore.createTree(List.of()));
    log.addCertificate(new QuorumProof.Certificate(committed, List.of()));
    DamagedUpdates damaged = log.getDamagedUpdates();

    damaged.recordFetch(1, List.of(forked));
    assertThat(damaged.getUnservedHeight()).isEqualTo(1);

    damaged.recordFetch(1, List.of(forked, committed));
    assertThat(damaged.getUnservedHeight()).isZero();
  }
}
