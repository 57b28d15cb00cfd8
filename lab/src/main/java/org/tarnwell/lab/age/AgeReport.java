package org.tarnwell.lab.age;

import java.util.List;
import java.util.stream.Collectors;

/** The costs of one ledger at several lengths of its history. */
public record AgeReport(
    int version, int walletCount, List<Stage> stages, OfflineReturn offlineReturn) {
  static final int VERSION = 3;

  /** The read of a wallet's whole history, after a takeover, by a client that saw none of it. */
  public record OfflineReturn(int creditCount, double elapsedS) {}

  /**
   * The time from the block that seats a newcomer to the first update that it has signed.
   *
   * @param isFormerMember whether the newcomer still stored the ledger from an earlier seat
   */
  public record FirstVote(double elapsedS, boolean isFormerMember) {}

  /**
   * The measurements after transferCount transfers, each of which made two history entries.
   *
   * @param restartS from starting the killed replicas to a linearizable read, for each restart
   * @param burstRestartS the same before the ids of the preceding transfers have expired
   * @param p99Ms of the payments in each of several consecutive periods
   * @param memoryMib the mean resident memory of the participants after those payments
   * @param oldestPageMs the median time to read and verify a wallet's first 20 entries
   * @param bytesPerTransfer the operator's data directory, divided by transferCount
   */
  public record Stage(
      int transferCount,
      List<Double> restartS,
      List<Double> burstRestartS,
      List<Double> p99Ms,
      double memoryMib,
      FirstVote firstVote,
      double balanceMs,
      double newestPageMs,
      double oldestPageMs,
      double bytesPerTransfer) {}

  public String formatText() {
    StringBuilder text =
        new StringBuilder(
            " transfers  first vote s  newcomer  balance ms  newest page ms  oldest page ms  bytes/transfer  memory MiB  restarts s (after a burst); p99 ms\n");
    for (Stage stage : stages) {
      text.append(
          "%10d  %12.2f  %8s  %10.2f  %14.2f  %14.2f  %14.0f  %10.0f  %s (%s); %s%n"
              .formatted(
                  stage.transferCount,
                  stage.firstVote.elapsedS,
                  stage.firstVote.isFormerMember ? "former" : "new",
                  stage.balanceMs,
                  stage.newestPageMs,
                  stage.oldestPageMs,
                  stage.bytesPerTransfer,
                  stage.memoryMib,
                  formatValues(stage.restartS),
                  formatValues(stage.burstRestartS),
                  formatValues(stage.p99Ms)));
    }
    return text
        + "After a takeover, an offline wallet verified its %d credits in %.1f s.%n"
            .formatted(offlineReturn.creditCount, offlineReturn.elapsedS);
  }

  private static String formatValues(List<Double> values) {
    return values.stream().map("%.1f"::formatted).collect(Collectors.joining(" "));
  }
}
