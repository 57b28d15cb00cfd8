package org.tarnwell.protocol.chain;

import java.util.List;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.NodeSignature;

/** A configuration signed by a majority of the previous quorum and by its own operator. */
public record EndorsedConfiguration(
    Configuration configuration, List<NodeSignature> endorsements, Signature operatorSignature) {}
