package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.update.UpdateId;

/**
 * A member's statement that it executed a proposed update and found it invalid.
 *
 * @param isProposerOnly whether honest members may have voted for it, so that it convicts only the
 *     proposer
 */
@Domain(13)
public record FraudVerdict(UpdateId invalidUpdate, @Since(2) boolean isProposerOnly) {
  public FraudVerdict(UpdateId invalidUpdate) {
    this(invalidUpdate, false);
  }
}
