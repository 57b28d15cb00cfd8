package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.log.BranchReader;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.SnapshotStore;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.replication.sync.LedgerSalvage;

/** Salvages copies of a member's disk, which holds ledger 0 across a freeze. */
class LedgerSalvageTest {
  private final Scenario scenario = new Scenario(3, 1);
  private final int member = scenario.listMembers().getFirst();
  private final SimulatedDisk backup;
  private SimulatedDisk source = new SimulatedDisk();
  private long certifiedHeight;

  LedgerSalvageTest() {
    completePayments(2);
    backup = copyMemberDisk();
    scenario.freezeLedger(0);
    scenario.awaitOutcome();
    completePayments(5);
    captureSource();
  }

  private void captureSource() {
    source = copyMemberDisk();
    certifiedHeight = readState(source).certifiedHeight();
  }

  private void completePayments(int paymentCount) {
    for (int index = 0; index < paymentCount; index++) {
      assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 1, 1), 25))
          .isEqualTo(State.COMPLETED);
    }
  }

  private SimulatedDisk copyMemberDisk() {
    return scenario.world.getNode(member).getDisk().createCopy();
  }

  private static LedgerLog.State readState(SimulatedDisk disk) {
    return new LedgerLog(disk, 0).getState();
  }

  private LedgerSalvage.Result salvageInto(SimulatedDisk disk) {
    return salvageInto(disk, () -> {});
  }

  private LedgerSalvage.Result salvageInto(SimulatedDisk disk, Runnable syncStore) {
    return LedgerSalvage.salvageLedger(
        new LedgerSalvage.Target(
            disk, syncStore, scenario.world.getChain(), scenario.world.getVerifier(), 1),
        source,
        0);
  }

  private void assertHoldsTheSourcesLog(SimulatedDisk disk, long fromHeight) {
    LedgerLog expected = new LedgerLog(source, 0);
    LedgerLog actual = new LedgerLog(disk, 0);
    assertThat(actual.getState().certifiedHeight()).isEqualTo(certifiedHeight);
    for (long height = fromHeight; height <= certifiedHeight; height++) {
      assertThat(
              actual.loadResults(Objects.requireNonNull(actual.findUpdate(height)).trimEvidence()))
          .isEqualTo(
              expected.loadResults(
                  Objects.requireNonNull(expected.findUpdate(height)).trimEvidence()));
    }
  }

  @Test
  void extendsAnEmptyOrOldStoreAndIsSafeToRepeat() {
    for (SimulatedDisk disk : List.of(new SimulatedDisk(), backup)) {
      assertThat(salvageInto(disk).salvagedHeight()).isEqualTo(certifiedHeight);
      assertThat(salvageInto(disk))
          .isEqualTo(
              new LedgerSalvage.Result(
                  0, certifiedHeight, certifiedHeight, certifiedHeight, false, 0));
      assertHoldsTheSourcesLog(disk, 1);
    }
  }

  /** A crash leaves the store as it was at its last sync. */
  @Test
  void continuesAfterACrashBetweenAnyTwoSyncs() {
    completePayments(300);
    captureSource();
    List<SimulatedDisk> syncedDisks = new ArrayList<>();
    salvageInto(backup, () -> syncedDisks.add(backup.createCopy()));
    assertThat(readState(syncedDisks.getFirst()).certifiedHeight()).isLessThan(certifiedHeight);

    for (SimulatedDisk disk : syncedDisks) {
      assertThat(salvageInto(disk).salvagedHeight()).isEqualTo(certifiedHeight);
      assertHoldsTheSourcesLog(disk, 1);
    }
  }

  @Test
  void stopsBeforeAnUnreadableUpdateUntilAnotherStoreHasIt() {
    source.deleteKey(Table.BODY.createKey(0, certifiedHeight - 1));

    assertThat(salvageInto(backup).salvagedHeight()).isLessThan(certifiedHeight - 1);
    assertThat(readState(backup).headHeight()).isEqualTo(certifiedHeight - 2);

    captureSource();
    source.deleteKey(Table.BODY.createKey(0, certifiedHeight - 2));
    assertThat(salvageInto(backup).salvagedHeight()).isEqualTo(certifiedHeight);
  }

  @ParameterizedTest
  @CsvSource({"2,4", "4,2", "3,4"})
  void joinsTwoStoresThatLackDifferentUpdatesBetweenTwoCertificates(
      int firstOffset, int secondOffset) {
    for (int offset : List.of(firstOffset, secondOffset)) {
      assertThat(readState(backup).certifiedHeight()).isLessThan(certifiedHeight);
      captureSource();
      for (long height = certifiedHeight - 5; height < certifiedHeight; height++) {
        source.deleteKey(Table.CERTIFICATE.createKey(0, height));
        source.deleteKey(Table.RECENT_CERTIFICATE.createKey(0, height));
      }
      source.deleteKey(Table.HEADER.createKey(0, certifiedHeight - offset));
      source.deleteKey(Table.BODY.createKey(0, certifiedHeight - offset));
      assertThat(salvageInto(backup).isComplete()).isEqualTo(offset == secondOffset);
    }

    captureSource();
    assertHoldsTheSourcesLog(backup, 1);
  }

  @Test
  void importsWhatItCanAndSaysSoIfDamageHidesTheEndOfTheLog() {
    byte[] stateKey = Table.LOG_STATE.createKey(0);
    source.deleteKey(stateKey);
    source.getDamagedKeys().add(Bytes.wrapArray(stateKey));

    LedgerSalvage.Result result = salvageInto(backup);

    assertThat(result.salvagedHeight()).isEqualTo(certifiedHeight);
    assertThat(result.isComplete()).isFalse();
  }

  @Test
  void damageHidesNoUpdateOfAStoreWhoseIntactTipIsOlderThanTheLog() {
    SimulatedDisk newerDisk = source;
    source = backup;
    byte[] stateKey = Table.LOG_STATE.createKey(0);
    source.deleteKey(stateKey);
    source.getDamagedKeys().add(Bytes.wrapArray(stateKey));

    assertThat(salvageInto(newerDisk).isComplete()).isTrue();
    assertThat(salvageInto(new SimulatedDisk()).isComplete()).isFalse();

    byte[] tipKey = Table.BLOCK.createKey(1);
    source.getDamagedKeys().add(Bytes.wrapArray(tipKey));
    assertThat(salvageInto(newerDisk).isComplete()).isFalse();
    source.deleteKey(tipKey);
    assertThat(salvageInto(newerDisk).isComplete()).isFalse();
  }

  @Test
  void importsNoUpdateWithAnotherBody() {
    source.putValue(
        Table.BODY.createKey(0, certifiedHeight),
        Objects.requireNonNull(source.getValue(Table.BODY.createKey(0, 1))));

    assertThat(salvageInto(backup).salvagedHeight()).isLessThan(certifiedHeight);
  }

  @Test
  void importsNoUpdateUnderAForgedCertificate() {
    Certificate valid =
        Objects.requireNonNull(new LedgerLog(source, 0).findCertificate(certifiedHeight));
    List<NodeSignature> forged =
        valid.signatures().stream()
            .map(
                signed ->
                    new NodeSignature(signed.signer(), valid.signatures().getFirst().signature()))
            .toList();
    source.deleteKey(Table.RECENT_CERTIFICATE.createKey(0, certifiedHeight));
    source.putValue(
        Table.CERTIFICATE.createKey(0, certifiedHeight),
        Encoding.encodeValue(Certificate.class, new Certificate(valid.header(), forged)));

    assertThat(salvageInto(backup).salvagedHeight()).isLessThan(certifiedHeight);
    assertThat(readState(backup).headHeight()).isLessThan(certifiedHeight);
  }

  @Test
  void passesAnUnreadableUpdateWithALaterSnapshot() {
    long damagedHeight = certifiedHeight;
    completePayments(150);
    captureSource();
    source.deleteKey(Table.BODY.createKey(0, damagedHeight));
    long snapshotHeight =
        Objects.requireNonNull(new SnapshotStore(source, 0).findManifest()).header().height();
    assertThat(snapshotHeight).isGreaterThan(damagedHeight);
    SimulatedDisk disk = new SimulatedDisk();

    assertThat(salvageInto(disk).salvagedHeight()).isEqualTo(certifiedHeight);
    assertThat(readState(disk).backfillHeight()).isEqualTo(damagedHeight);
    assertHoldsTheSourcesLog(disk, damagedHeight + 1);

    captureSource();
    assertThat(salvageInto(disk).backfillHeight()).isZero();
    assertHoldsTheSourcesLog(disk, 1);
  }

  @Test
  void keepsTheUpdatesAfterTheLastCertificateForALaterBase() {
    Header last =
        Objects.requireNonNull(new LedgerLog(source, 0).findHeader(certifiedHeight)).header();
    source.deleteKey(Table.RECENT_CERTIFICATE.createKey(0, certifiedHeight));
    source.deleteKey(Table.CERTIFICATE.createKey(0, certifiedHeight));

    assertThat(salvageInto(backup).salvagedHeight()).isLessThan(certifiedHeight);

    assertThat(
            BranchReader.readBranch(
                    backup, new PeerMessage.FetchBranch(0, last.computeId(), certifiedHeight))
                .updates())
        .extracting(Update::header)
        .containsExactly(last);
  }
}
