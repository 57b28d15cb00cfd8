package org.tarnwell.replication.message;

import java.util.List;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;

/** The messages that one update appends to one channel: a delivery without its signatures. */
public record ChannelRun(
    List<ChannelMessage> messages, Result.ChannelHead head, MerklePath path, Header header) {
  /** More messages come from a busy channel, where the second copy would cost too much. */
  public static final int MAX_MESSAGES = 16;

  /** Returns whether the run has a few kilobytes at most, as every honest member's does. */
  public boolean isBounded() {
    return messages.size() <= MAX_MESSAGES
        && messages.stream()
            .noneMatch(
                message ->
                    message.payload() instanceof ChannelMessage.Credit credit
                        && credit.memo().length() > Limits.MAX_MEMO_BYTES);
  }
}
