package org.tarnwell.replication.message;

/**
 * The position of a backward scan of a ledger's log for the messages of one channel. The requester
 * holds it, so that the server keeps no state.
 *
 * @param height that of the next update to read, or {@link #HEAD}
 * @param inboundSequence the channel's inbound sequence after that update
 * @param afterInbound the scan needs the inbound messages above this sequence number
 * @param afterOutbound the same for the outbound messages
 */
public record ChannelScan(
    long height, long inboundSequence, long afterInbound, long afterOutbound) {
  /** The server's newest update, whose inbound sequence the server knows. */
  public static final long HEAD = Long.MAX_VALUE;

  /** The afterInbound or afterOutbound of a direction that needs no more messages. */
  public static final long COMPLETE = Long.MAX_VALUE;

  public boolean isComplete() {
    return height < 1 || (inboundSequence <= afterInbound && afterOutbound == COMPLETE);
  }
}
