package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;

/** What a member has measured on its replica of a ledger, as of chainHeight. */
@Domain(161)
public record LoadReport(int ledger, int epoch, int member, long chainHeight, Load load) {}
