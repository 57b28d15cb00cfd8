package org.tarnwell.lab.simulator.runtime;

import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.replication.message.PeerMessage;

/** Production drops or refuses a value above these limits, so an honest node must send none. */
public final class SizeLimits {
  private static final String NAME = "SizeLimits";

  /** What the SDKs accept as the answer to one call. */
  private static final int MAX_ANSWER_BYTES = 4 << 20;

  private SizeLimits() {}

  static void checkMessage(int sender, PeerMessage message) {
    checkSize(sender, PeerMessage.class, message, Limits.MAX_PEER_FRAME_BYTES);
  }

  static void checkTransaction(int sender, Transaction transaction) {
    checkSize(sender, Transaction.class, transaction, Limits.MAX_TRANSACTION_BYTES);
  }

  public static void checkAnswer(int sender, Answer answer) {
    checkSize(sender, Answer.class, answer, MAX_ANSWER_BYTES);
  }

  private static <T> void checkSize(int sender, Class<T> type, T value, int maxByteCount) {
    int byteCount = Encoding.encodeValue(type, value).length;
    if (byteCount > maxByteCount) {
      throw new InvariantViolation(
          NAME,
          "%s of node=%d has byteCount=%d, which exceeds %d",
          value.getClass().getSimpleName(),
          sender,
          byteCount,
          maxByteCount);
    }
  }
}
