package org.tarnwell.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.check.ChainAudit.TakeoverRecord;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletDirectory;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.record.ClientRecord;
import org.tarnwell.lab.record.ReadLog;
import org.tarnwell.lab.record.Shard;
import org.tarnwell.lab.record.TransferLog;
import org.tarnwell.lab.report.RunReport.LedgerGoodput;
import org.tarnwell.lab.report.RunReport.PhaseReport;
import org.tarnwell.lab.report.ShardReport.PhaseSamples;
import org.tarnwell.lab.workload.Workload;

/** Three phases of 10 s with an outflow from ledger 0. Wallet N is on ledger N. */
class PhaseMergerTest {
  private static final Workload.Mix MIX =
      new Workload.Mix(1, 0, 0, 1, 0, 0, 0, 0, 0, new Workload.Flow(0, 0.5), null);

  private final ClientRecord record =
      new ClientRecord(
          new Shard(1, 0, 1),
          WalletDirectory.deriveKeys(new Seeds(1), new WalletLayout(4, 4, 0)),
          1000,
          1,
          new TransferLog(100),
          new ReadLog(100));

  PhaseMergerTest() {
    completeTransfers(0, 1, 20, 9);
    completeTransfers(0, 1, 10, 15);
    completeTransfers(0, 1, 5, 25);
    completeTransfers(2, 3, 10, 2);
  }

  @Test
  void listsOnlyLedgersWithABacklogAtBothEndsOfAPhase() {
    assertThat(mergePhase(0).backloggedLedgers()).isEmpty();
    assertThat(mergePhase(1).backloggedLedgers())
        .containsExactly(new LedgerGoodput(0, 1, 2), new LedgerGoodput(1, 1, 2));
    assertThat(mergePhase(2).backloggedLedgers()).isEmpty();
  }

  @Test
  void reportsTheLatenciesOfEachLedger() {
    List<RunReport.LedgerLatency> ledgers = mergePhase(0).ledgers();

    assertThat(ledgers)
        .extracting(RunReport.LedgerLatency::payable)
        .containsExactly(35L, 35L, 10L, 10L);
    assertThat(ledgers.get(0).p50Ms()).isBetween(8000.0, 8600.0);
    assertThat(ledgers.get(0).maxMs()).isBetween(24_000.0, 25_700.0);
    assertThat(ledgers.get(3).p99Ms()).isBetween(1000.0, 1070.0);
  }

  @Test
  void otherLedgersExcludeTheOutflowLedger() {
    assertThat(mergePhase(0).p99Ms()).isBetween(24_000.0, 24_100.0);
    assertThat(mergePhase(0).otherLedgersP99Ms()).isBetween(1000.0, 1010.0);
  }

  @Test
  void takeoverOfALedgerOutsideTheWorkloadDelaysNoTransfer() {
    int ledger = record.wallets().getLayout().getLedgerCount();
    TakeoverRecord takeover =
        new TakeoverRecord(ledger, 1, "unresponsive", false, 0, null, null, null, 0);

    assertThat(new SampleCollector(record).findTakeoverWait(takeover, 0).longest().maxWaitMs())
        .isZero();
  }

  /** The transfers are scheduled at 1 s. */
  private void completeTransfers(int sender, int receiver, int count, int finishedS) {
    TransferLog.Transfer transfer =
        new TransferLog.Transfer(TransferLog.Kind.PAYABLE, 0, sender, receiver, 1, 1_000_000);
    for (int index = 0; index < count; index++) {
      int row = record.transfers().appendTransfer(transfer, 1_000_000, 0, 0);
      record.transfers().recordStatus(row, TransferLog.Status.COMPLETED, finishedS * 1_000_000L);
    }
  }

  private PhaseReport mergePhase(int phaseIndex) {
    SampleCollector collector = new SampleCollector(record);
    List<PhaseSamples> phases =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    collector.collectPhase(
                        index,
                        new Workload.Phase(10 * index, 10, 1, false, MIX),
                        new BitSet(),
                        new Latencies(2),
                        0))
            .toList();
    return PhaseMerger.mergePhase(List.of(phases), phaseIndex, 0);
  }
}
