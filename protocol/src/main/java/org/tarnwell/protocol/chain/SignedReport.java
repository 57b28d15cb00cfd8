package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Signature;

/** A report and its member's signature. */
public record SignedReport(Report report, Signature signature) {}
