package org.tarnwell.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.LogSuffix;

/** A log is a string of updates, each identified by the prefix that ends with it. */
class BaseChoiceTest {
  private static Hash hashUpdate(String log, int height) {
    return Hashing.hashBytes(log.substring(0, height).getBytes(StandardCharsets.UTF_8));
  }

  /** The updates before the bar are committed. */
  private static LogSuffix createSuffix(String text) {
    int committedHeight = text.indexOf('|');
    String log = text.replace("|", "");
    return new LogSuffix(
        null,
        committedHeight + 1,
        IntStream.rangeClosed(committedHeight + 1, log.length())
            .mapToObj(height -> hashUpdate(log, height))
            .toList());
  }

  @ParameterizedTest
  @CsvSource({
    "c|,   c| c| c| c|,            0, 4",
    "c|,   c|a c|aa c| c|a,        2, 4",
    "c|aa, c|a c| c|a c|b,         0, 3",
    "c|,   c|a c|b c|bb c|b,       3, 3",
    // The leader cannot drop its own updates, however many members hold another chain.
    "c|a,  c|b c|b c|b c|b,        0, 0",
    // A member that lacks the leader's certificate counts, whatever it holds below it.
    "c|,   |c |x |ca c|,           3, 4",
    // A suffix that does not start from the committed update is no base.
    "c|,   |xa |xa |xa c|,         0, 1",
    "c|,   ca|a ca|a ca|a c|,      0, 1"
  })
  void choosesTheSuffixThatExtendsItsOwnAndTheMostMembers(
      String own, String members, int expectedHolder, int expectedSupportCount) {
    Map<Integer, LogSuffix> byMember = new TreeMap<>();
    Pattern.compile(" ")
        .splitAsStream(members)
        .forEach(text -> byMember.put(byMember.size() + 1, createSuffix(text)));
    BaseChoice choice =
        BaseChoice.chooseBase(
            0, new UpdateId(0, 1, 1, hashUpdate("c", 1)), createSuffix(own), byMember);
    assertThat(choice)
        .isEqualTo(
            new BaseChoice(
                expectedHolder,
                byMember.getOrDefault(expectedHolder, createSuffix(own)),
                expectedSupportCount));
  }
}
