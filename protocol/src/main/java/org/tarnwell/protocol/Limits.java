package org.tarnwell.protocol;

/** Limits that every replica and client enforces identically. */
public final class Limits {
  /** The largest distance from a header's chain height to a request's expiry. */
  public static final int MAX_EXPIRY_BLOCKS = 60;

  public static final int MAX_MEMO_BYTES = 128;

  /** How long before its expiry a payment request can be paid: 90 days. */
  public static final long MAX_REQUEST_LIFETIME_SECONDS = 90 * 24 * 3600;

  /** How far a member votes past its highest durable lock or certificate. */
  public static final int MAX_UNCERTIFIED_UPDATES = 32;

  /** The most entries, and the most read nonces, in one update. */
  public static final int MAX_UPDATE_ENTRIES = 4096;

  /** The most rows of one MultiTransfer. */
  public static final int MAX_TRANSFER_ROWS = 256;

  /** The most rows of all MultiTransfer requests in one update. */
  public static final int MAX_UPDATE_ROWS = 4096;

  /**
   * The most unacknowledged credits on a channel before its source defers new debits. It allows
   * 120,000 a second at a round trip of 40 ms (journal/channel-rate-limits.md).
   */
  public static final int MAX_CHANNEL_BACKLOG = 24_576;

  /** The most requests under one signature. */
  public static final int MAX_SIGNED_BATCH = 1024;

  public static final int MAX_VIEW_KEYS = 16;

  public static final int MAX_FEED_SEGMENT_ENTRIES = 64;

  /** A feed page has this many new entries if they exist, and the rest of its last segment. */
  public static final int FEED_PAGE_ENTRIES = 256;

  /** The most headers between a delivery's proven header and its certificate. */
  public static final int MAX_PROOF_ANCESTORS = 128;

  /** How far a header's time may be ahead of the clock of a member that signs it. */
  public static final long MAX_CLOCK_SKEW_MILLIS = 30_000;

  public static final int MAX_HISTORY_PAGE_ENTRIES = 1000;
  public static final int MAX_BATCH_CALLS = 1024;
  public static final int MAX_TRANSACTION_BYTES = 32 * 1024;
  public static final int MAX_PEER_FRAME_BYTES = 32 * 1024 * 1024;

  /**
   * The items of all lists in a peer frame. Decoding takes time and heap per item. No valid message
   * has a frame's worth of items that are smaller than a hash.
   */
  public static final int MAX_PEER_FRAME_ITEMS = MAX_PEER_FRAME_BYTES / 32;

  /** How long the chain accepts the certificates and verdicts of an epoch after its end. */
  public static final int ENDED_EPOCH_BLOCKS = 30;

  private Limits() {}

  /** The most replaced signing keys that one wallet announces. */
  public static final int MAX_REPLACED_KEYS = 16;
}
