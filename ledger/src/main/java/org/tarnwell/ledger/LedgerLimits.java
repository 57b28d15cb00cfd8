package org.tarnwell.ledger;

import org.tarnwell.protocol.Limits;

/** Validity limits of the state machine, beside those of {@link Limits}. */
public final class LedgerLimits {
  /** Requests cannot open wallets past this count; deposits and a new operator still can. */
  public static final int MAX_WALLETS = 1 << 22;

  /** Past this count of feeds, each wallet can start only {@link Feeds#WALLET_FEEDS} more. */
  static final int SHARED_FEEDS = MAX_WALLETS;

  /** Wallets that never held money stop here, which keeps the rest for deposits and enrollments. */
  public static final int MAX_UNFUNDED_WALLETS = MAX_WALLETS / 2;

  /** The size of the replay window: 104,857 requests a second for 64 blocks of 10 s. */
  public static final int MAX_REPLAY_FINGERPRINTS = 1 << 26;

  static final int MAX_REPLAY_FINGERPRINTS_BEFORE_FORMAT_FOUR = 1 << 24;

  /** The most fingerprints of one chain height. */
  static final int MAX_BLOCK_FINGERPRINTS = 1 << 25;

  /** The most paid payment requests that the state remembers. */
  public static final int MAX_PAID_REQUESTS = 1 << 22;

  /** Bounds a body's entries, and leaves room for the read nonces within 14 MiB. */
  public static final int MAX_ENTRY_BYTES = 14 * 1024 * 1024 - 128 * 1024;

  /**
   * The most channel messages in one update. An honest ledger's outbox is never longer, so one
   * delivery always drains it: each direction has at most MAX_CHANNEL_BACKLOG unacknowledged
   * credits, and every other message answers a credit or its refund.
   */
  public static final int MAX_UPDATE_MESSAGES = 4 * Limits.MAX_CHANNEL_BACKLOG;

  /** The most transfers or rejections that the requests of one update can make. */
  static final int MAX_UPDATE_WEIGHT = Limits.MAX_UPDATE_ENTRIES + Limits.MAX_UPDATE_ROWS;

  private LedgerLimits() {}

  static int getMaxChannelBacklog(boolean isFormatFour) {
    return isFormatFour ? Limits.MAX_CHANNEL_BACKLOG : 16_384;
  }

  static int getMaxUpdateMessages(boolean isFormatFour) {
    return isFormatFour ? MAX_UPDATE_MESSAGES : 65_536;
  }

  static int getMaxEntryBytes(boolean isFormatFour) {
    return isFormatFour ? MAX_ENTRY_BYTES : 12 * 1024 * 1024 - 128 * 1024;
  }
}
