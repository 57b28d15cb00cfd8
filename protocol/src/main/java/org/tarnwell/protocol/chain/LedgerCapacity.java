package org.tarnwell.protocol.chain;

/**
 * What a ledger demands of its replicas.
 *
 * @param peakLoad members' reports only raise it; the chain's administrator can also lower it
 * @param seatClass the class that the chain maintains for its members. It is below the class that
 *     peakLoad requires while that has too few operators.
 * @param relocating whether its pending epoch only replaces members that are too small, so that the
 *     handover waits until a majority of the next members holds the history
 */
public record LedgerCapacity(int ledger, Load peakLoad, int seatClass, boolean relocating) {
  public static LedgerCapacity createDefault(int ledger) {
    return new LedgerCapacity(ledger, Load.ZERO, 0, false);
  }
}
