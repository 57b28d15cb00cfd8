package org.tarnwell.protocol.chain;

import java.util.List;

/** All members of a frozen epoch that a {@link LossDeclaration} covers, in ascending order. */
public record LostMembers(int ledger, int epoch, List<Integer> members) {}
