package org.tarnwell.replication.detection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.replication.detection.DetectorFixture.SECOND;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CensorshipCheckTest {
  private final DetectorFixture fixture = new DetectorFixture(10 * SECOND);
  private long chainHeight;
  private final CensorshipCheck check = new CensorshipCheck(fixture.clock, () -> chainHeight);

  @BeforeEach
  void resumeCheck() {
    check.onOperatorUpdate(1, 0);
  }

  /** Receives the operator's next heartbeat, and its update at ownHeight. */
  private boolean checkHeartbeat(long echoMicros, long operatorHeight, long ownHeight) {
    fixture.runFor(2 * SECOND, () -> {});
    fixture.receiveStatus(0, echoMicros, operatorHeight);
    check.onOperatorUpdate(ownHeight, 0);
    return check.checkOmission(fixture.peers, 0);
  }

  @Test
  void needsAnUpdateThatTheOperatorMadeAfterItHadTheWork() {
    assertThat(checkHeartbeat(0, 10, 11)).isFalse();
    assertThat(checkHeartbeat(0, 20, 20)).isFalse();
    assertThat(checkHeartbeat(0, 30, 21)).isTrue();
    check.restartCheck();
    assertThat(checkHeartbeat(0, 40, 41)).isFalse();
  }

  @Test
  void operatorThatDoesNotHearThisMemberIsNeverBlamed() {
    for (int height = 0; height < 100; height++) {
      assertThat(checkHeartbeat(-1, height, height + 1)).isFalse();
    }
  }

  @Test
  void heartbeatsBeforeTheOperatorsFirstUpdateDoNotCount() {
    checkHeartbeat(0, 10, 10);
    checkHeartbeat(0, 10, 10);
    check.suspendCheck();

    assertThat(checkHeartbeat(0, 10, 11)).isFalse();
  }

  @Test
  void onlyBlocksThatPrecedeTheCheckExcuseAnOperatorThatLacksThem() {
    chainHeight = 1;
    checkHeartbeat(0, 10, 10);
    assertThat(checkHeartbeat(0, 10, 11)).isTrue();

    check.restartCheck();
    long restartedAtMicros = fixture.clock.getTimeMicros();
    checkHeartbeat(restartedAtMicros, 20, 20);
    assertThat(checkHeartbeat(restartedAtMicros, 20, 21)).isFalse();
    check.onOperatorUpdate(22, 1);
    assertThat(check.checkOmission(fixture.peers, 0)).isTrue();
  }

  @Test
  void memberThatLagsBlamesNobody() {
    for (int height = 100; height < 200; height++) {
      assertThat(checkHeartbeat(0, height, height - 99)).isFalse();
    }
  }
}
