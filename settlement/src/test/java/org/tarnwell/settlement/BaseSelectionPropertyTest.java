package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;

/** Random forks, locks and false reports: no window that closes may lose a saved update. */
class BaseSelectionPropertyTest {
  /** An update is a string whose parent is the string without its last character. */
  private static final List<String> UPDATES =
      List.of("", "a", "b", "aa", "ab", "ba", "bb", "aaa", "aab");

  private static Header createHeader(String update) {
    return new Header(
        0,
        1,
        update.length(),
        Hash.ZERO,
        1,
        Hashing.hashBytes(update.getBytes(StandardCharsets.UTF_8)),
        Hash.ZERO,
        Hash.ZERO,
        Hash.ZERO,
        TestNetwork.IDLE_TOTALS,
        0);
  }

  private static Report createReport(int member, String lock, String head) {
    List<Hash> hashes =
        IntStream.rangeClosed(lock.length() + 1, head.length())
            .mapToObj(length -> Hashing.hashRecord(createHeader(head.substring(0, length))))
            .toList();
    return new Report(
        0,
        1,
        member + 1,
        lock.isEmpty() ? null : new QuorumProof.Lock(createHeader(lock), List.of()),
        hashes,
        null,
        Verdict.BLAMELESS,
        null,
        List.of(),
        false,
        Hash.ZERO);
  }

  private static String pickUpdate(Random random, List<String> updates) {
    return updates.get(random.nextInt(updates.size()));
  }

  @ParameterizedTest
  @CsvSource({"3", "5", "7"})
  void keepsEverySavedUpdate(int quorumSize) {
    EpochRecord epoch = TestNetwork.createNetwork(quorumSize).getCurrentEpoch(0);
    Random random = new Random(quorumSize);
    int checkedCount = 0;
    for (int index = 0; index < 40_000; index++) {
      checkedCount += checkRandomExecution(epoch, random) ? 1 : 0;
    }
    assertThat(checkedCount).isGreaterThan(5000);
  }

  /** Returns whether the execution saved an update and closed a window within the fault model. */
  private static boolean checkRandomExecution(EpochRecord epoch, Random random) {
    Thresholds thresholds = epoch.getThresholds();
    int byzantineCount = random.nextInt(thresholds.majority());
    String saved = pickUpdate(random, List.of("a", "aa"));
    List<String> heads =
        Stream.generate(() -> random.nextBoolean() ? saved : pickUpdate(random, UPDATES))
            .limit(thresholds.memberCount() - byzantineCount)
            .toList();
    List<String> lockable =
        UPDATES.stream()
            .filter(
                update ->
                    heads.stream().filter(head -> head.startsWith(update)).count() + byzantineCount
                        >= thresholds.voteThreshold())
            .toList();
    if (!lockable.contains(saved)) {
      return false;
    }
    boolean isUnanimousPath =
        heads.stream().allMatch(head -> head.startsWith(saved)) && random.nextBoolean();
    int lockHolderCount = isUnanimousPath ? 0 : thresholds.majority() - byzantineCount;
    List<Report> reports = new ArrayList<>();
    for (int member = 0; member < heads.size(); member++) {
      boolean holdsLock = heads.get(member).startsWith(saved) && lockHolderCount-- > 0;
      if (random.nextInt(4) != 0) {
        reports.add(createReport(member, holdsLock ? saved : "", heads.get(member)));
      }
    }
    int absentCount = heads.size() - reports.size();
    String falseHead = pickUpdate(random, UPDATES);
    for (int member = heads.size(); member < thresholds.memberCount(); member++) {
      if (random.nextInt(4) != 0) {
        reports.add(
            createReport(
                member, random.nextBoolean() ? "" : pickUpdate(random, lockable), falseHead));
      }
    }
    if (reports.size() < thresholds.majority()) {
      return false;
    }
    BaseSelection selection = new BaseSelection(epoch, UpdateId.createOrigin(0), reports);
    UpdateId base = selection.getBase();
    int lastUnconvicted = heads.size() + random.nextInt(byzantineCount + 1);
    BaseSelection.Certainty certainty =
        selection.computeCertainty(member -> member > lastUnconvicted);
    boolean isWithinFaultModel =
        certainty == BaseSelection.Certainty.DECIDED
            || (certainty == BaseSelection.Certainty.CONSISTENT
                && byzantineCount < thresholds.majority() - 1)
            || byzantineCount == 0
            || byzantineCount + absentCount < thresholds.majority();
    if (isWithinFaultModel) {
      assertThat(
              UPDATES.stream()
                  .filter(update -> update.startsWith(saved))
                  .anyMatch(update -> createHeader(update).computeId().equals(base)))
          .as(
              "saved=%s heads=%s byzantineCount=%d reports=%s",
              saved, heads, byzantineCount, reports)
          .isTrue();
    }
    return isWithinFaultModel;
  }
}
