package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.update.UpdateId;

/** A member's statement that it executed an operator-signed update and found it invalid. */
@Domain(13)
public record FraudVerdict(UpdateId invalidUpdate) {}
