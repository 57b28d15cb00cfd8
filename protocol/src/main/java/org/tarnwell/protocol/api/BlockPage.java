package org.tarnwell.protocol.api;

import java.util.List;
import org.tarnwell.protocol.chain.SignedBlock;

/** Consecutive blocks, and the height of the chain's newest block. */
public record BlockPage(long tipHeight, List<SignedBlock> blocks) {}
