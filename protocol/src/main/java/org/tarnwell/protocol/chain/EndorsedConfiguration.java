package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.NodeSignature;

/**
 * A configuration signed by a majority of the previous quorum.
 *
 * @param operatorSignature the consent of the configuration's operator; a rotation that keeps the
 *     operator needs none, so that the operator cannot block it
 */
public record EndorsedConfiguration(
    Configuration configuration,
    List<NodeSignature> endorsements,
    @Nullable Signature operatorSignature) {}
