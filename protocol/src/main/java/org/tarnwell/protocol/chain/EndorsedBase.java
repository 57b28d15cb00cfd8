package org.tarnwell.protocol.chain;

import java.util.List;
import org.tarnwell.protocol.update.NodeSignature;

/** An endorsement with the signatures of a majority of members, in ascending order of signer. */
public record EndorsedBase(Endorsement endorsement, List<NodeSignature> signatures) {}
