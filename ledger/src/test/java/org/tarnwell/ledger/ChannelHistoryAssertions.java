package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Update;

/** Compares {@link ChannelHistory} with the messages that a ledger's state held. */
final class ChannelHistoryAssertions {
  private ChannelHistoryAssertions() {}

  /** Also checks that a scan may stop wherever {@link ChannelHistory#reachesOutbound} says. */
  static void assertLogYieldsMessages(TestLedger ledger, int peer) {
    Ledger replica = Ledger.createEmpty(ledger.id);
    List<ExecutedUpdate> log =
        ledger.updates.stream()
            .map(
                update ->
                    new ExecutedUpdate(
                        new Update(
                            update.header(), update.signature(), update.body().pruneEvidence()),
                        replica.executeUpdate(update, ledger.chain).results()))
            .toList();
    NavigableMap<Long, ChannelMessage> expected =
        new TreeMap<>(ledger.sentMessages.getOrDefault(peer, Map.of()))
            .headMap(replica.getOutboundSequence(peer), true);
    NavigableMap<Long, ChannelMessage> outbound = new TreeMap<>();
    Map<Long, ChannelMessage> inbound = new TreeMap<>();
    long inboundSequence = replica.getInboundSequence(peer);
    long reachedSequence = replica.getOutboundSequence(peer);
    for (ExecutedUpdate executed : log.reversed()) {
      ChannelHistory history = ChannelHistory.deriveMessages(executed, peer, inboundSequence);
      history.inbound().forEach(message -> inbound.put(message.sequence(), message));
      history.outbound().forEach(message -> outbound.put(message.sequence(), message));
      inboundSequence = history.initialInboundSequence();
      while (reachedSequence > 0 && history.reachesOutbound(reachedSequence - 1)) {
        assertThat(outbound.get(reachedSequence)).isEqualTo(expected.get(reachedSequence));
        reachedSequence--;
      }
    }
    assertThat(inboundSequence).isZero();
    assertThat(outbound).isEqualTo(expected);
    assertThat(inbound)
        .isEqualTo(
            new TreeMap<>(ledger.receivedMessages.getOrDefault(peer, Map.of()))
                .headMap(replica.getInboundSequence(peer), true));
  }
}
