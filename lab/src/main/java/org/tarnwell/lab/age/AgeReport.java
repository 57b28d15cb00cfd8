package org.tarnwell.lab.age;

import java.util.List;
import java.util.stream.Collectors;

/** The costs of one ledger at several lengths of its history. */
public record AgeReport(int version, int walletCount, List<Stage> stages) {
  static final int VERSION = 1;

  /**
   * The measurements after transferCount transfers, each of which made two history entries.
   *
   * @param restartS from starting the killed replicas to a linearizable read, for each restart
   * @param firstVoteS from the block that seats a newcomer to the first update that it has signed
   * @param oldestPageMs the median time to read and verify a wallet's first 20 entries
   * @param bytesPerTransfer the operator's data directory, divided by transferCount
   */
  public record Stage(
      int transferCount,
      List<Double> restartS,
      double firstVoteS,
      double balanceMs,
      double newestPageMs,
      double oldestPageMs,
      double bytesPerTransfer) {}

  public String formatText() {
    StringBuilder text =
        new StringBuilder(
            " transfers  first vote s  balance ms  newest page ms  oldest page ms  bytes/transfer  restarts s\n");
    for (Stage stage : stages) {
      text.append(
          "%10d  %12.2f  %10.2f  %14.2f  %14.2f  %14.0f  %s%n"
              .formatted(
                  stage.transferCount,
                  stage.firstVoteS,
                  stage.balanceMs,
                  stage.newestPageMs,
                  stage.oldestPageMs,
                  stage.bytesPerTransfer,
                  stage.restartS.stream().map("%.1f"::formatted).collect(Collectors.joining(" "))));
    }
    return text.toString();
  }
}
