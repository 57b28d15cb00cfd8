package org.tarnwell.replication.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.settlement.ReportedChain;

class ReportPoolTest {
  private static final UpdateId START = UpdateId.createOrigin(0);
  private static final List<Hash> FIRST = List.of(Hashing.hashBytes(new byte[] {1}));
  private static final List<Hash> SECOND = List.of(Hashing.hashBytes(new byte[] {2}));

  private final ReportPool pool = new ReportPool();

  private static SignedReport createReport(List<Hash> hashes, boolean isRecovered) {
    return new SignedReport(
        new Report(
            0, 1, 1, null, hashes, null, Verdict.BLAMELESS, null, List.of(), isRecovered, null),
        Signature.wrapArray(new byte[Signature.LENGTH]));
  }

  @Test
  void recoveredReportCountsOnlyForTheFreeze() {
    pool.addReport(createReport(List.of(), true));

    assertThat(pool.listReporters()).containsExactly(1);
    assertThat(pool.listIntactChains(START)).isEmpty();
  }

  @Test
  void intactReportPrevailsOverARecoveredOneInEitherOrder() {
    pool.addReport(createReport(List.of(), true));
    pool.addReport(createReport(FIRST, false));
    pool.addReport(createReport(List.of(), true));
    pool.addReport(createReport(FIRST, false));

    assertThat(pool.listAllReports()).containsExactly(createReport(FIRST, false));
    assertThat(pool.listIntactChains(START)).isEqualTo(Map.of(1, new ReportedChain(START, FIRST)));
  }

  @Test
  void differentIntactReportsOmitEverythingAndTwoAreRelayed() {
    pool.addReport(createReport(FIRST, false));
    pool.addReport(createReport(SECOND, false));
    pool.addReport(createReport(List.of(), false));

    assertThat(pool.listAllReports())
        .containsExactly(createReport(FIRST, false), createReport(SECOND, false));
    assertThat(pool.listIntactChains(START))
        .isEqualTo(Map.of(1, new ReportedChain(START, List.of())));
  }
}
