package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.ChannelMessage;

final class InboundHeadCacheTest {
  @Test
  void matchesTheUncachedChainAfterAnyChangeOfTheHeadOrTheMessages() {
    SplittableRandom random = new SplittableRandom(1);
    InboundHeadCache cache = new InboundHeadCache();
    List<ChannelMessage> messages = new ArrayList<>();
    Hash head = Hash.ZERO;
    for (int step = 0; step < 1000; step++) {
      ChannelMessage message = new ChannelMessage(step, 0, new ChannelMessage.Acknowledgement());
      switch (messages.isEmpty() ? 9 : random.nextInt(8)) {
        case 0 -> head = Hashing.hashRecord(message);
        case 1 -> messages.set(random.nextInt(messages.size()), message);
        case 2 -> messages.removeLast();
        case 3 -> cache.releaseMessages();
        case 4 -> {}
        default -> messages.add(message);
      }
      Hash expected = head;
      for (ChannelMessage next : messages) {
        expected = Channel.extendHead(expected, next);
      }
      assertThat(cache.extendHead(head, messages, new ParallelWorkers(3, 1))).isEqualTo(expected);
    }
  }
}
