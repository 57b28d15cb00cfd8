package org.tarnwell.replication.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FairQueueTest {
  private final FairQueue<Character, String> queue = new FairQueue<>();

  /** A value's first letter is its key. */
  private void addValues(long cost, String... values) {
    for (String value : values) {
      queue.addValue(value.charAt(0), value, cost);
    }
  }

  private List<String> removeAll() {
    List<String> values = new ArrayList<>();
    while (!queue.isEmpty()) {
      values.add(queue.removeNext());
    }
    return values;
  }

  @Test
  void keysWithEqualCostsTakeTurns() {
    addValues(1, "a1", "a2", "a3", "b1", "c1", "c2");

    assertThat(removeAll()).containsExactly("a1", "b1", "c1", "a2", "c2", "a3");
  }

  @Test
  void keysShareTheCost() {
    addValues(5, "a1", "a2");
    addValues(2, "b1", "b2", "b3", "b4");

    assertThat(removeAll()).containsExactly("b1", "b2", "a1", "b3", "b4", "a2");
  }

  @Test
  void idleKeyKeepsItsMeasuredCostUntilItIsRemoved() {
    addValues(0, "a1");
    queue.runNext(_ -> 100);
    addValues(0, "a2", "b1", "b2");
    queue.runNext(_ -> 10);
    assertThat(removeAll()).containsExactly("b2", "a2");

    addValues(0, "a3");
    queue.runNext(_ -> 100);
    queue.removeIdleKeys();
    addValues(0, "a4", "b3");
    assertThat(removeAll()).containsExactly("a4", "b3");
  }

  @Test
  void removalsLeaveTheOtherValuesInOrder() {
    addValues(1, "a1", "a2", "b1", "c1", "c2", "c3");

    assertThat(queue.removeMatching(value -> value.endsWith("1")))
        .containsExactly("a1", "b1", "c1");
    assertThat(queue.removeKey('a')).containsExactly("a2");

    assertThat(queue.listKeys()).containsExactly('c');
    assertThat(queue.getCount('c')).isEqualTo(2);
    assertThat(removeAll()).containsExactly("c2", "c3");
  }
}
