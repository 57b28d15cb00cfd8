package org.tarnwell.replication.call;

import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.ReadNonce;

/**
 * The linearizable read that precedes every NOT_FOUND and UNAUTHORIZED. Clients take those answers
 * as final, and any replica may lag without knowing it.
 */
public final class DenialCheck {
  private final Hash secret;
  private long nonceCount;

  /** No other instance with this signer may ever have the same instanceId. */
  public DenialCheck(Signer signer, UUID instanceId) {
    secret = Hashing.hashBytes(signer.signRecord(new ReadNonce(instanceId)).getArray());
  }

  /** Returns whether answer says nothing about the ledger's content. */
  static boolean isUnanswered(Answer answer) {
    return answer instanceof Answer.Problem problem && problem.code() != ProblemCode.NOT_FOUND;
  }

  /** The value is unpredictable, so no leader can have put it into an earlier update. */
  UUID createNonce() {
    Hash count = Hashing.hashRecord(new ReadNonce(new UUID(0, nonceCount++)));
    ByteBuffer words = ByteBuffer.wrap(Hashing.combineHashes(secret, count).getArray());
    return new UUID(words.getLong(), words.getLong());
  }

  /**
   * Reads wallet through node. Once the replica holds every update that was committed before this
   * call, onCurrent gets the wallet's page, or NOT_FOUND if the wallet is not open. Otherwise
   * onFailure gets a retryable problem.
   */
  void readWallet(
      BiConsumer<LedgerCall, Consumer<Answer>> node,
      int ledger,
      PublicKey wallet,
      boolean escalate,
      Consumer<Answer> onCurrent,
      Consumer<Answer> onFailure) {
    Call read = new Call.Read(wallet, createNonce(), Call.Read.LATEST, 0);
    node.accept(
        new LedgerCall(ledger, escalate, read),
        answer -> (isUnanswered(answer) ? onFailure : onCurrent).accept(answer));
  }
}
