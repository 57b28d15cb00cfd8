package org.tarnwell.protocol.chain;

import java.util.List;
import org.tarnwell.protocol.crypto.Domain;

/** A ledger's extracts of consecutive blocks, the first of which has fromHeight. */
@Domain(131)
public record ExtractPage(int ledger, long fromHeight, List<BlockExtract> extracts) {}
