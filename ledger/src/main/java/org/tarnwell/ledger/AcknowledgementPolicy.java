package org.tarnwell.ledger;

import java.util.Comparator;
import java.util.List;
import org.tarnwell.protocol.update.Totals;

/**
 * When to send a bare acknowledgement. Each one costs a certificate check on every replica of the
 * peer, and most channels are idle, so they are sent as late as liquidity allows.
 */
final class AcknowledgementPolicy {
  /** The age at which the state machine queues an acknowledgement without the operator. */
  static final int BACKSTOP_BLOCKS = 30;

  static final int MIN_DELAY_BLOCKS = 6;
  static final int MAX_DELAY_BLOCKS = 12;
  static final int MAX_OWED_MESSAGES = 512;

  /** A source defers its debits at MAX_CHANNEL_BACKLOG, so this many cannot wait for a tick. */
  static final int URGENT_OWED_MESSAGES = 2048;

  /** Headroom is short once receivables exceed this fraction (1/n) of the liquidity. */
  private static final int SHORT_HEADROOM_DIVISOR = 4;

  /** One channel's unacknowledged value is large above this fraction (1/n) of the liquidity. */
  private static final int LARGE_VALUE_DIVISOR = 16;

  /** The same fraction while headroom is short. */
  private static final int URGENT_VALUE_DIVISOR = 256;

  private AcknowledgementPolicy() {}

  /** Returns at most limit peers, those with the largest unacknowledged value first. */
  static List<Integer> listDuePeers(LedgerState state, int limit) {
    Totals totals = state.accounting.getTotals();
    long liquidity = totals.getHeadroom() + totals.netPosition();
    boolean isHeadroomShort = totals.netPosition() > liquidity / SHORT_HEADROOM_DIVISOR;
    return state.channels.getChannels().stream()
        .filter(channel -> isDue(state, channel, liquidity, isHeadroomShort))
        .sorted(Comparator.comparingLong(Channel::getOwedValue).reversed())
        .limit(limit)
        .map(channel -> channel.peer)
        .toList();
  }

  static List<Integer> listUrgentPeers(LedgerState state) {
    return state.channels.getChannels().stream()
        .filter(
            channel ->
                channel.getOwedCount() >= URGENT_OWED_MESSAGES && canAcknowledge(state, channel))
        .map(channel -> channel.peer)
        .toList();
  }

  /**
   * A peer with a dishonest majority can send without ever acknowledging. Its channel is then
   * answered no further, so that it cannot exhaust this ledger's memory.
   */
  static boolean canAnswer(LedgerState state, Channel channel) {
    return channel.getBacklog() < LedgerLimits.getMaxUpdateMessages(state.hasFormatFourRules());
  }

  static boolean canAcknowledge(LedgerState state, Channel channel) {
    return channel.getOwedCount() > 0
        && canAnswer(state, channel)
        && !state.heldChannels.isHeld(channel.peer);
  }

  private static boolean isDue(
      LedgerState state, Channel channel, long liquidity, boolean isHeadroomShort) {
    if (!canAcknowledge(state, channel)) {
      return false;
    }
    long ageBlocks = state.chainHeight - channel.getOwedSince();
    int offsetBlocks =
        Math.floorMod(state.ledgerId + channel.peer, MAX_DELAY_BLOCKS - MIN_DELAY_BLOCKS + 1);
    int divisor = isHeadroomShort ? URGENT_VALUE_DIVISOR : LARGE_VALUE_DIVISOR;
    return channel.getOwedCount() >= MAX_OWED_MESSAGES
        || channel.getOwedValue() > liquidity / divisor
        || (isHeadroomShort && channel.getOwedValue() > 0 && ageBlocks >= 1)
        || ageBlocks >= MIN_DELAY_BLOCKS + offsetBlocks;
  }
}
