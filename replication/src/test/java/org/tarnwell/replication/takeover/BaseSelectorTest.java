package org.tarnwell.replication.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.settlement.ReportedChain;

/** An update is a string whose parent is the string without its last character. */
class BaseSelectorTest {
  private static final int TRIAL_COUNT = 5000;
  private static final List<String> UPDATES =
      List.of("", "a", "b", "aa", "ab", "ba", "bb", "aaa", "aab", "aba", "baa");

  private static Hash computeHash(String update) {
    return Hashing.hashBytes(update.getBytes(StandardCharsets.UTF_8));
  }

  private static UpdateId createId(String update) {
    return new UpdateId(0, 1, update.length(), computeHash(update));
  }

  private static ReportedChain createChain(String proof, String head) {
    return new ReportedChain(
        createId(proof),
        IntStream.rangeClosed(proof.length() + 1, head.length())
            .mapToObj(length -> computeHash(head.substring(0, length)))
            .toList());
  }

  private static @Nullable ReportedChain selectBase(
      int memberCount, String proof, List<ReportedChain> reports) {
    return BaseSelector.selectBase(
        Thresholds.forMemberCount(memberCount), 1, createId(proof), reports);
  }

  private static String findUpdate(UpdateId id) {
    return UPDATES.stream().filter(update -> createId(update).equals(id)).findFirst().orElse("?");
  }

  private static String drawUpdate(Random random, List<String> updates) {
    return updates.get(random.nextInt(updates.size()));
  }

  private static String drawPrefix(Random random, String update) {
    return update.substring(0, random.nextInt(update.length() + 1));
  }

  /** Half of the lies list hashes that are no chain. */
  private static ReportedChain drawLie(Random random, String proof) {
    if (random.nextBoolean()) {
      return createChain("", drawUpdate(random, UPDATES));
    }
    return new ReportedChain(
        createId(drawPrefix(random, proof)),
        Stream.generate(() -> computeHash(drawUpdate(random, UPDATES)))
            .limit(random.nextInt(4))
            .toList());
  }

  /** "-" is the epoch's start, and an empty column stands for conflicting candidates. */
  @ParameterizedTest
  @CsvSource({
    "5, -, a - -,          -, a",
    "5, -, a - - -,        -, -",
    "5, -, a a - -,        -, a",
    "5, -, a a b b,         ,",
    "5, -, a a b b -,      -, -",
    "5, -, aa aa a -,      a, aa",
    "5, -, aa aa a,        a, aa",
    "5, a, ab bb bb,       a, ab",
    "5, a, ab bb bb bb,    a, a",
    "3, -, a b,             ,",
    "3, -, a -,            -, a",
    "3, -, a b a,          a, a",
    "7, -, a a a b b,       ,",
    "7, -, a a a a b b,    a, a"
  })
  void followsSoleCandidates(
      int memberCount,
      String proof,
      String heads,
      @Nullable String expectedChecked,
      @Nullable String expectedHead) {
    List<ReportedChain> reports =
        Stream.of(heads.split(" ")).map(head -> createChain("", head.replace("-", ""))).toList();

    assertThat(selectBase(memberCount, proof.replace("-", ""), reports))
        .isEqualTo(
            expectedChecked == null || expectedHead == null
                ? null
                : createChain(expectedChecked.replace("-", ""), expectedHead.replace("-", "")));
  }

  @Test
  void reportWithAnotherParentDoesNotListTheChild() {
    ReportedChain unlinked =
        new ReportedChain(createId(""), List.of(computeHash("b"), computeHash("aa")));

    assertThat(selectBase(3, "a", List.of(unlinked, createChain("a", "a"))))
        .isEqualTo(createChain("a", "a"));
  }

  @ParameterizedTest
  @CsvSource({"3, 2, 2", "5, 4, 3", "7, 5, 4"})
  void witnessesLowerTheRequiredReportsToAMajority(int memberCount, int unread, int read) {
    Thresholds thresholds = Thresholds.forMemberCount(memberCount);

    assertThat(BaseSelector.hasEnoughReports(thresholds, unread, false)).isTrue();
    assertThat(BaseSelector.hasEnoughReports(thresholds, unread - 1, false)).isFalse();
    assertThat(BaseSelector.hasEnoughReports(thresholds, read, true)).isTrue();
    assertThat(BaseSelector.hasEnoughReports(thresholds, read - 1, true)).isFalse();
  }

  /** The epoch was registered at height 10. */
  @ParameterizedTest
  @CsvSource({"5,10,0,false", "5,20,0,true", "7,20,19,true", "5,20,20,false", "3,20,0,false"})
  void epochOfAnEarlierFormatNeedsEveryReportUntilItHasANewProof(
      int memberCount, long witnessesAssignedAt, long proofChainHeight, boolean expected) {
    assertThat(
            BaseSelector.needsEveryReport(
                Thresholds.forMemberCount(memberCount), 10, witnessesAssignedAt, proofChainHeight))
        .isEqualTo(expected);
  }

  /** Any majority may report, and the honest heads may fork above the commit. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void noSelectionOmitsAUnanimousCommitOrTrustsAnUncheckedUpdate(int memberCount) {
    Random random = new Random(memberCount);
    int selectionCount = 0;
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      String committed = drawUpdate(random, UPDATES);
      List<String> descendants =
          UPDATES.stream().filter(update -> update.startsWith(committed)).toList();
      String proof = drawPrefix(random, drawUpdate(random, descendants));
      int reportCount = random.nextInt(memberCount / 2 + 1, memberCount + 1);
      List<ReportedChain> reports = new ArrayList<>();
      for (int count = random.nextInt(memberCount / 2 + 1); count > 0; count--) {
        reports.add(drawLie(random, proof));
      }
      List<String> honestHeads = new ArrayList<>();
      while (reports.size() < reportCount) {
        String head = drawUpdate(random, descendants);
        String ownProof = drawPrefix(random, proof);
        honestHeads.add(head);
        reports.add(createChain(ownProof, head.startsWith(ownProof) ? head : ownProof));
      }

      ReportedChain base = selectBase(memberCount, proof, reports);

      if (base != null) {
        selectionCount++;
        String checked = findUpdate(base.proven());
        assertThat(checked.startsWith(committed) || base.containsUpdate(createId(committed)))
            .as("trial=%d committed=%s", trial, committed)
            .isTrue();
        assertThat(checked).startsWith(proof);
        assertThat(
                checked.equals(proof)
                    || honestHeads.stream().anyMatch(head -> head.startsWith(checked)))
            .as("trial=%d checked=%s honestHeads=%s", trial, checked, honestHeads)
            .isTrue();
      }
    }
    assertThat(selectionCount).isGreaterThan(TRIAL_COUNT / 2);
  }

  /** Echoes keep the honest prevotes on one chain. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void honestMajorityOnOneChainSelectsAnUpdateThatItHolds(int memberCount) {
    Random random = new Random(memberCount);
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      String longest = drawUpdate(random, UPDATES);
      String proof = drawUpdate(random, UPDATES);
      List<String> honestHeads =
          Stream.generate(() -> drawPrefix(random, longest)).limit(memberCount / 2 + 1).toList();
      List<ReportedChain> reports = new ArrayList<>();
      honestHeads.forEach(head -> reports.add(createChain("", head)));
      for (int count = random.nextInt(memberCount / 2 + 1); count > 0; count--) {
        reports.add(drawLie(random, proof));
      }

      ReportedChain base = selectBase(memberCount, proof, reports);

      assertThat(base).as("trial=%d", trial).isNotNull();
      String head = findUpdate(Objects.requireNonNull(base).getHead(1));
      assertThat(head.equals(proof) || honestHeads.stream().anyMatch(own -> own.startsWith(head)))
          .as("trial=%d head=%s honestHeads=%s", trial, head, honestHeads)
          .isTrue();
    }
  }
}
