package org.tarnwell.protocol.api;

import java.util.Base64;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/** A bearer's right to the private answer of a call (docs/api.md). */
public sealed interface Credential {
  /** Returns the text that follows "Bearer " in an Authorization header. */
  default String formatToken() {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(Encoding.encodeValue(Credential.class, this));
  }

  /** Inverts {@link #formatToken}; throws IllegalArgumentException or MalformedException. */
  static Credential parseToken(String token) {
    return Encoding.decodeValue(Credential.class, Base64.getUrlDecoder().decode(token));
  }

  /**
   * Reads whatever key may read on one ledger, at one node.
   *
   * @param node the registry id of the node that receives the call
   * @param expiry the last chain height at which that node accepts it
   * @param signature by key, over the {@link ReadGrant}
   * @param grantId with it, key reads only the outcomes of the ids in the scope of that grant
   * @param replacedKey the key that this grant names, if key has succeeded it
   */
  @Tag(1)
  record Reader(
      PublicKey key,
      int node,
      long expiry,
      Signature signature,
      @Since(4) @Nullable UUID grantId,
      @Since(5) @Nullable PublicKey replacedKey)
      implements Credential {
    private static final int PERIOD_BLOCKS = 180;

    /** How far expiry may exceed a node's chain height. It allows for a node that lags. */
    public static final int MAX_LIFETIME_BLOCKS = 3 * PERIOD_BLOCKS;

    public Reader(PublicKey key, int node, long expiry, Signature signature) {
      this(key, node, expiry, signature, null, null);
    }

    public Reader withGrantId(@Nullable UUID id) {
      return new Reader(key, node, expiry, signature, id, replacedKey);
    }

    public Reader withReplacedKey(@Nullable PublicKey grantKey) {
      return new Reader(key, node, expiry, signature, grantId, grantKey);
    }

    /** Rounds, so that separate processes sign the same bytes and a node checks them once. */
    public static long computeExpiry(long chainHeight) {
      return (chainHeight / PERIOD_BLOCKS + 2) * PERIOD_BLOCKS;
    }

    public static Reader createCredential(Signer signer, int ledger, int node, long chainHeight) {
      long expiry = computeExpiry(chainHeight);
      return new Reader(
          signer.getPublicKey(),
          node,
          expiry,
          signer.signRecord(new ReadGrant(ledger, node, expiry)));
    }

    public SignatureCheck createCheck(int ledger) {
      return new SignatureCheck(
          key, Hashing.hashRecord(new ReadGrant(ledger, node, expiry)), signature);
    }
  }

  /**
   * Reads the proofs of one transfer, for a bearer who already knows all of its content.
   *
   * @param token the hash of the {@link PaymentToken}
   */
  @Tag(2)
  record Payment(Hash token) implements Credential {
    /** Returns the credential of a transfer from ledger source to ledger destination. */
    public static Payment createCredential(
        int source, int destination, ChannelMessage.Credit credit) {
      return new Payment(
          Hashing.hashRecord(
              new PaymentToken(
                  credit.id(),
                  new Address(source, credit.sender()),
                  new Address(destination, credit.recipient()),
                  credit.amount(),
                  credit.memo())));
    }

    /** Returns the credential of a DEBIT or CREDIT entry saved on ledger, and otherwise null. */
    public static @Nullable Payment findCredential(int ledger, Result result) {
      if (!(result instanceof Result.Posting entry)
          || entry.counterparty() == null
          || (entry.type() != EntryType.DEBIT && entry.type() != EntryType.CREDIT)) {
        return null;
      }
      Address own = new Address(ledger, entry.wallet());
      boolean isDebit = entry.type() == EntryType.DEBIT;
      return new Payment(
          Hashing.hashRecord(
              new PaymentToken(
                  entry.id(),
                  isDebit ? own : entry.counterparty(),
                  isDebit ? entry.counterparty() : own,
                  entry.amount(),
                  entry.memo())));
    }
  }
}
