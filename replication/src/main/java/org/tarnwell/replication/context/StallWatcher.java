package org.tarnwell.replication.context;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Finds out whether other ledgers commit updates. A hint only starts a watch, which any one
 * participant ends with a newer certificate, so no minority can make a serving ledger look stalled.
 */
public final class StallWatcher {
  private final int stalledTickCount;

  private final ChainView chain;
  private final Map<Integer, Integer> watchedTickCounts = new TreeMap<>();
  private final Map<Integer, Long> certifiedHeights = new HashMap<>();

  StallWatcher(ChainView chain, Timeouts timeouts) {
    // A watch begins between two ticks.
    stalledTickCount = timeouts.convertToTicks(timeouts.getActivityMicros()) - 1;
    this.chain = chain;
  }

  public boolean isStalled(int ledger) {
    return watchedTickCounts.getOrDefault(ledger, 0) >= stalledTickCount;
  }

  void watchLedger(int ledger) {
    watchedTickCounts.putIfAbsent(ledger, 0);
  }

  public void onNotice(int peer, int ledger) {
    if (chain.listOpenEpochs(ledger).stream()
        .anyMatch(epoch -> epoch.listParticipants().contains(peer))) {
      watchLedger(ledger);
    }
  }

  public void onCertificate(NodeContext context, Certificate certificate) {
    Header header = certificate.header();
    Integer tickCount = watchedTickCounts.get(header.ledger());
    if (tickCount != null
        && header.height() > certifiedHeights.getOrDefault(header.ledger(), 0L)
        && context.verifyProof(certificate)) {
      certifiedHeights.put(header.ledger(), header.height());
      // The answers to the first request only give the height that later ones must pass.
      if (tickCount > 1) {
        watchedTickCounts.remove(header.ledger());
      }
    }
  }

  void onTick(NodeContext context) {
    watchedTickCounts.replaceAll((_, tickCount) -> Math.min(tickCount + 1, stalledTickCount));
    for (int ledger : watchedTickCounts.keySet()) {
      chain.listOpenEpochs(ledger).stream()
          .flatMap(epoch -> epoch.listParticipants().stream())
          .distinct()
          .forEach(peer -> context.sendMessage(peer, new PeerMessage.FetchCertificate(ledger)));
    }
  }
}
