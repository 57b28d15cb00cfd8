package org.tarnwell.lab.simulator.invariant;

import java.util.stream.Stream;

/** The ledgers of a transfer, which may be the same. */
record TransferRoute(int source, int destination) {
  boolean includes(int ledger) {
    return source == ledger || destination == ledger;
  }

  Stream<Integer> streamLedgers() {
    return Stream.of(source, destination);
  }
}
