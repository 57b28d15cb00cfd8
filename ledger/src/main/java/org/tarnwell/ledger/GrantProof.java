package org.tarnwell.ledger;

import java.util.List;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.wallet.Grant;

/** All grants of one wallet, and the path from their Merkle root to a state root. */
public record GrantProof(List<Grant> grants, MerklePath path) {}
