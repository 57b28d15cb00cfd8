package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Signature;

/** A load report with the signature of its member. */
public record SignedLoadReport(LoadReport report, Signature signature) {}
