package org.tarnwell.protocol.chain;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.UpdateId;

/**
 * A member's statement that base contains every commit of a frozen epoch, and is valid. The member
 * has executed and stored base, unless a proof or a majority's reports show that an honest one has.
 *
 * @param epoch the frozen epoch, which is not base's if it has no update
 * @param handoverEpoch the epoch to which base hands the frozen epoch over, or 0
 */
@Domain(89)
public record Endorsement(int ledger, int epoch, UpdateId base, int handoverEpoch) {
  /** A baseHeader that is null or of an earlier epoch stands for the frozen epoch's start. */
  public static Endorsement createEndorsement(EpochRecord frozen, @Nullable Header baseHeader) {
    return baseHeader == null || baseHeader.epoch() < frozen.epoch()
        ? new Endorsement(
            frozen.ledger(), frozen.epoch(), Objects.requireNonNull(frozen.start()), 0)
        : new Endorsement(
            frozen.ledger(), frozen.epoch(), baseHeader.computeId(), baseHeader.handoverEpoch());
  }
}
