package org.tarnwell.protocol.update;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.wallet.RequestTerms;

/**
 * One message on the ordered channel between two ledgers. The channel's head after it is {@code
 * Hashing.combine(previousHead, Hashing.hash(message))}, starting from zero.
 *
 * @param sequence starts at 1
 * @param acknowledged how many messages of the reverse channel the sender has processed
 */
@Domain(7)
public record ChannelMessage(long sequence, long acknowledged, Payload payload) {
  /** What the message carries beside its acknowledgement. */
  public sealed interface Payload {}

  /**
   * One transfer.
   *
   * @param chainHeight that of the debit, which limits the wait for headroom; 0 in format 1
   * @param terms null unless the transfer pays a payment request
   * @param nonce that of the request, if it has one, for a repair that repeats the debit
   * @param endsGrant whether the debit was a grant's final payment, likewise for a repair
   */
  @Tag(1)
  public record Credit(
      PublicKey sender,
      PublicKey recipient,
      UUID id,
      long amount,
      String memo,
      @Since(2) long chainHeight,
      @Since(3) @Nullable RequestTerms terms,
      @Since(4) @Nullable UUID nonce,
      @Since(5) boolean endsGrant)
      implements Payload {
    public Credit(PublicKey sender, PublicKey recipient, UUID id, long amount, String memo) {
      this(sender, recipient, id, amount, memo, 0);
    }

    public Credit(
        PublicKey sender,
        PublicKey recipient,
        UUID id,
        long amount,
        String memo,
        long chainHeight) {
      this(sender, recipient, id, amount, memo, chainHeight, null, null, false);
    }
  }

  /** Refuses the credit at creditSequence of the reverse channel. */
  @Tag(2)
  public record Refund(long creditSequence) implements Payload {}

  @Tag(3)
  public record Acknowledgement() implements Payload {}

  /**
   * The effect of an AnnounceKey request.
   *
   * @param replacedKeys oldest first; each is the key of the wallet's address or has signed for it
   * @param provenMillis for each of them, the time of its first request; 0 for the address's key
   */
  @Tag(4)
  public record KeyNotice(
      PublicKey wallet, PublicKey signingKey, List<PublicKey> replacedKeys, List<Long> provenMillis)
      implements Payload {
    public KeyNotice {
      if (replacedKeys.size() > Limits.MAX_REPLACED_KEYS) {
        throw new IllegalArgumentException(
            "replacedKeys has %d items, expected at most %d"
                .formatted(replacedKeys.size(), Limits.MAX_REPLACED_KEYS));
      }
      if (provenMillis.size() != replacedKeys.size()) {
        throw new IllegalArgumentException("provenMillis must have one item per replaced key");
      }
      replacedKeys = List.copyOf(replacedKeys);
      provenMillis = List.copyOf(provenMillis);
    }
  }
}
