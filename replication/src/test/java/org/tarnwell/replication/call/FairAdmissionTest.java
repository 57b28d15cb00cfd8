package org.tarnwell.replication.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FairAdmissionTest {
  private static final long DEADLINE_MICROS = 1000;
  private static final int CAPACITY = 100;

  private final List<String> admitted = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private int freeCount = CAPACITY;
  private int weight = 1;
  private final FairAdmission admission = new FairAdmission(() -> freeCount > 0);

  private void offerCalls(String client, int callCount) {
    for (int index = 0; index < callCount; index++) {
      Runnable onAdmitted =
          () -> {
            assertThat(freeCount--).isPositive();
            admitted.add(client);
          };
      if (admission.tryAdmitCall(client, weight)) {
        onAdmitted.run();
      } else {
        admission.awaitRoom(client, weight, DEADLINE_MICROS, onAdmitted, () -> refused.add(client));
      }
    }
  }

  @BeforeEach
  void fillCapacity() {
    offerCalls("gateway", CAPACITY);
    assertThat(admitted).hasSize(CAPACITY);
    admitted.clear();
  }

  @Test
  void onlyClientIsRefusedWithoutWaiting() {
    offerCalls("gateway", 1);
    assertThat(refused).containsExactly("gateway");
  }

  @Test
  void waitingClientsTakeTurnsBeforeANewCall() {
    offerCalls("first", 3);
    offerCalls("second", 1);
    freeCount = 5;
    offerCalls("gateway", 2);
    assertThat(admitted.subList(0, 2)).containsExactlyInAnyOrder("first", "second");
    assertThat(admitted.subList(2, 5)).containsExactly("first", "first", "gateway");
    assertThat(refused).containsExactly("gateway");
  }

  @Test
  void severalFloodsLeaveAnotherClientRoomToWait() {
    List.of("a", "b", "c", "d").forEach(client -> offerCalls(client, 1000));
    offerCalls("wallet", 1);
    freeCount = 5;
    admission.admitWaitingCalls();
    assertThat(admitted).contains("wallet");
  }

  @Test
  void waitIsBoundedInCountAndTime() {
    for (int client = 0; client <= FairAdmission.MAX_WAITING_CALLS; client++) {
      offerCalls("wallet" + client, 1);
    }
    admission.expireWaitingCalls(DEADLINE_MICROS - 1);
    assertThat(refused).hasSize(1);
    admission.expireWaitingCalls(DEADLINE_MICROS);
    assertThat(refused).hasSize(FairAdmission.MAX_WAITING_CALLS + 1);
    freeCount = 1;
    admission.admitWaitingCalls();
    assertThat(admitted).isEmpty();
  }

  @Test
  void formerLargestClientMayWaitAgain() {
    freeCount = FairAdmission.RECENT_ADMISSIONS;
    offerCalls("flood", FairAdmission.RECENT_ADMISSIONS + 1);
    offerCalls("gateway", 1);
    assertThat(refused).containsExactly("flood");
  }
}
