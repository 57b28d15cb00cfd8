package org.tarnwell.replication.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForwardedItemsTest {
  private final ForwardedItems<Integer> items = new ForwardedItems<>(ForwardedItems.MAX_PER_MEMBER);

  @Test
  void floodEvictsOnlyItsSendersCopy() {
    items.addItem(1, -1);
    items.addItem(2, -1);
    IntStream.range(0, 10_000).forEach(item -> items.addItem(1, item));

    assertThat(items.takeItems()).hasSize(ForwardedItems.MAX_PER_MEMBER + 1).contains(-1);
    assertThat(items.getCount()).isZero();
  }

  @Test
  void repeatedItemOutlastsItsSendersOtherItems() {
    items.addItem(1, -1);
    for (int item = 0; item < 10_000; item++) {
      items.addItem(1, item);
      assertThat(items.containsItem(-1)).isTrue();
      if (item % (3 * Escalations.MAX_OPEN) == 0) {
        items.addItem(1, -1);
      }
    }
  }
}
