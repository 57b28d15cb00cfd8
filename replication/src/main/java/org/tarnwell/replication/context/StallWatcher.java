package org.tarnwell.replication.context;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Finds out whether other ledgers commit updates. A hint only starts a watch, which any one
 * participant ends with a newer certificate, so no minority can make a serving ledger look stalled.
 *
 * <p>Every operator watches the same ledger at once. So a watch normally asks one participant per
 * tick, because the answers would saturate a small machine (journal/packets.md).
 */
public final class StallWatcher {
  /** All participants are asked in the last 1/FINAL_PART_DIVISOR of the ticks before a verdict. */
  private static final int FINAL_PART_DIVISOR = 6;

  /** The epoch counts first, because a declared base can be below a certificate that it voids. */
  private static final Comparator<Position> POSITION_ORDER =
      Comparator.comparingInt(Position::epoch).thenComparingLong(Position::height);

  private record Position(int epoch, long height) {}

  private static final class Watch {
    int tickCount;

    /** Whether a certificate has arrived that a later one can be compared with. */
    boolean hasBaseline;

    /** Whether a debit has been deferred since the last tick. */
    boolean hasDeferredDebit;

    /** The ledger's current epoch when the watch began, or 0. */
    int epoch;
  }

  private final int stalledTickCount;

  private final ChainView chain;
  private final Map<Integer, Watch> watches = new TreeMap<>();
  private final Map<Integer, Position> certifiedPositions = new HashMap<>();

  StallWatcher(ChainView chain, Timeouts timeouts) {
    // A watch begins between two ticks.
    stalledTickCount = timeouts.convertToTicks(timeouts.getActivityMicros()) - 1;
    this.chain = chain;
  }

  /** Call it for a debit to ledger. After a true result, the next tick asks all participants. */
  public boolean isStalled(int ledger) {
    Watch watch = watches.get(ledger);
    if (watch == null || watch.tickCount < stalledTickCount) {
      return false;
    }
    watch.hasDeferredDebit = true;
    return true;
  }

  void watchLedger(int ledger) {
    watches.computeIfAbsent(ledger, this::createWatch);
  }

  private Watch createWatch(int ledger) {
    Watch watch = new Watch();
    watch.epoch = getCurrentEpoch(ledger);
    return watch;
  }

  private int getCurrentEpoch(int ledger) {
    EpochRecord epoch = chain.findCurrentEpoch(ledger);
    return epoch == null ? 0 : epoch.epoch();
  }

  /** A new epoch ends the verdict on the last one, so its first update finds the debits done. */
  void onChainAdvanced() {
    watches.replaceAll(
        (ledger, watch) -> watch.epoch == getCurrentEpoch(ledger) ? watch : createWatch(ledger));
  }

  public void onNotice(NodeContext context, int peer, PeerMessage.StallNotice notice) {
    if (!listParticipants(notice.ledger()).contains(peer)) {
      return;
    }
    Certificate certificate = notice.certificate();
    // A newer certificate ends an earlier watch, or a series of notices could outrun all answers.
    onCertificate(context, certificate);
    watchLedger(notice.ledger());
    onCertificate(context, certificate);
  }

  public void onCertificate(NodeContext context, @Nullable Certificate certificate) {
    if (certificate == null) {
      return;
    }
    Header header = certificate.header();
    Watch watch = watches.get(header.ledger());
    if (watch == null) {
      return;
    }
    Position position = new Position(header.epoch(), header.height());
    Position known = certifiedPositions.get(header.ledger());
    watch.hasBaseline |= position.equals(known);
    if ((known == null || POSITION_ORDER.compare(position, known) > 0)
        && context.verifyProof(certificate)) {
      certifiedPositions.put(header.ledger(), position);
      watch.hasBaseline = true;
      // The certificates before the second tick only give the position that later ones must pass.
      if (watch.tickCount > 1) {
        watches.remove(header.ledger());
      }
    }
  }

  void onTick(NodeContext context) {
    watches.forEach(
        (ledger, watch) -> {
          watch.tickCount++;
          PeerMessage request = new PeerMessage.FetchCertificate(ledger);
          selectRecipients(context.self(), ledger, watch)
              .forEach(peer -> context.sendMessage(peer, request));
          watch.hasDeferredDebit = false;
        });
  }

  private List<Integer> selectRecipients(int self, int ledger, Watch watch) {
    List<Integer> participants = listParticipants(ledger);
    if (watch.tickCount == 1 || participants.isEmpty()) {
      return watch.hasBaseline ? List.of() : participants;
    }
    int remainingTickCount = stalledTickCount - watch.tickCount;
    if (remainingTickCount > 0
        ? remainingTickCount <= Math.ceilDiv(stalledTickCount, FINAL_PART_DIVISOR)
        : watch.hasDeferredDebit && !isFrozen(ledger)) {
      return participants;
    }
    return List.of(participants.get((self + watch.tickCount) % participants.size()));
  }

  boolean isFrozen(int ledger) {
    EpochRecord epoch = chain.findCurrentEpoch(ledger);
    return epoch != null && epoch.state() == EpochRecord.State.FROZEN;
  }

  private List<Integer> listParticipants(int ledger) {
    return chain.listOpenEpochs(ledger).stream()
        .flatMap(epoch -> epoch.listParticipants().stream())
        .distinct()
        .toList();
  }
}
