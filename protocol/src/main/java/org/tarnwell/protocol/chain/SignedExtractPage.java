package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Signature;

/** A page of extracts and the chain's signature. */
public record SignedExtractPage(ExtractPage page, Signature signature) {}
