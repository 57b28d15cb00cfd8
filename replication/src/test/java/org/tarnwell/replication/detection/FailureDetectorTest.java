package org.tarnwell.replication.detection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.replication.detection.DetectorFixture.SECOND;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.replication.message.HeartbeatTiming;

class FailureDetectorTest {
  private final DetectorFixture fixture = new DetectorFixture(10 * SECOND);
  private FailureDetector detector = fixture.createDetector(0, 0);

  private void runFor(long durationMicros) {
    fixture.runFor(durationMicros, () -> detector.onPoll(false));
  }

  @Test
  void suspectsALeaderThatIsSilentForTheTimeout() {
    detector.onLeaderHeard();
    runFor(799_999);
    assertThat(detector.findSuspicion()).isNull();
    runFor(1);
    assertThat(detector.findSuspicion()).isEqualTo(FailureDetector.Reason.TIMEOUT);
    detector.onLeaderHeard();
    assertThat(detector.findSuspicion()).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 60 * SECOND, Long.MAX_VALUE})
  void claimedBeaconPeriodDelaysNoSuspicion(long pollMicros) {
    fixture.claimedPollMicros = pollMicros;
    fixture.receiveStatuses(0);
    detector.onLeaderHeard();
    runFor(799_999);
    assertThat(detector.findSuspicion()).isNull();
    runFor(1);
    assertThat(detector.findSuspicion()).isEqualTo(FailureDetector.Reason.TIMEOUT);
  }

  @Test
  void ownPauseBlamesNobody() {
    detector.onLeaderHeard();
    fixture.hostMicros += 60 * SECOND;
    assertThat(detector.findSuspicion()).isNull();
    runFor(400_000);
    assertThat(detector.findSuspicion()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"0, 800000", "50, 800000", "75, 1600000", "100, 12800000"})
  void waitForACoreProlongsTheTimeoutUpToALimit(int cpuWaitPercent, long expectedMicros) {
    fixture.cpuWaitPercent = cpuWaitPercent;
    runFor(SECOND);
    detector.onLeaderHeard();
    runFor(expectedMicros - 100);
    assertThat(detector.findSuspicion()).isNull();
    runFor(200);
    assertThat(detector.findSuspicion()).isEqualTo(FailureDetector.Reason.TIMEOUT);
  }

  @Test
  void waitForACoreScalesNoTimestampOfAHeartbeat() {
    fixture.cpuWaitPercent = 90;
    runFor(SECOND);
    fixture.receiveStatuses(2);
    runFor(SECOND);
    HeartbeatTiming timing = fixture.peers.createTiming(2, 0, 0);
    assertThat(timing.sentAtMicros()).isEqualTo(2 * SECOND);
    assertThat(timing.heldMicros()).isEqualTo(SECOND);
  }

  @Test
  void closedConnectionCountsOnlyDuringItsView() {
    detector.onPeerReset(2);
    assertThat(detector.findSuspicion()).isNull();
    detector.onPeerReset(0);
    assertThat(detector.findSuspicion()).isEqualTo(FailureDetector.Reason.DISCONNECTED);
    detector.onViewEntered(2, 2);
    assertThat(detector.findSuspicion()).isNull();
  }

  @Test
  void timeoutDoublesAfterASilentLeaderAndThenDecays() {
    runFor(2 * SECOND);
    detector.onViewEntered(2, 2);
    runFor(1_400_000);
    assertThat(detector.findSuspicion()).isNull();
    runFor(200_000);
    assertThat(detector.findSuspicion()).isNotNull();
    runFor(13 * SECOND);
    detector.onLeaderHeard();
    runFor(800_000);
    assertThat(detector.findSuspicion()).isNotNull();
  }

  @Test
  void waitsForAnUnheardOperatorOnlyDuringStartup() {
    detector = fixture.createDetector(0, 20 * SECOND);
    detector.onPeerReset(0);
    runFor(19 * SECOND);
    assertThat(detector.findSuspicion()).isNull();
    runFor(SECOND);
    assertThat(detector.findSuspicion()).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"1,true", "2,false"})
  void leaderIsIsolatedUnlessAMajorityWithItselfAnswers(int answerCount, boolean expected) {
    detector = fixture.createDetector(1, 0);
    fixture.runFor(
        1_200_000,
        () -> {
          IntStream.range(2, 2 + answerCount).forEach(fixture.peers::recordMessage);
          detector.onPoll(true);
        });
    assertThat(detector.isIsolated()).isEqualTo(expected);
  }

  @Test
  void countsAbsenceOnlyWhileAMajorityIsHeard() {
    runFor(60 * SECOND);
    Runnable step =
        () -> {
          fixture.receiveStatuses(2, 3, 4);
          detector.onPoll(false);
        };
    fixture.runFor(29 * SECOND, step);
    assertThat(detector.listAbsentMembers()).isEmpty();
    fixture.runFor(SECOND, step);
    assertThat(detector.listAbsentMembers()).containsExactly(5);
  }
}
