package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Signature;

/** A {@link SelectedBase} with the signature of member. */
public record SignedSelection(SelectedBase selection, int member, Signature signature) {}
