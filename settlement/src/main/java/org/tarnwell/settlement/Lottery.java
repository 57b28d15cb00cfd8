package org.tarnwell.settlement;

import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SeatAcceptance;
import org.tarnwell.protocol.chain.SignedAcceptance;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;

/** The commit-reveal lottery that ranks the candidates of a vacancy. */
public final class Lottery {
  @Domain(50)
  record SecretInput(int ledger, int epoch) {}

  @Domain(51)
  record Commitment(Hash secret) {}

  @Domain(52)
  record SeedInput(int ledger, int epoch, List<Hash> secrets, Hash chainRandomness) {}

  /** What the chain signs for a draw. */
  @Domain(53)
  record DrawInput(int ledger, int epoch, long height) {}

  @Domain(54)
  record Ticket(Hash seed, int operator) {}

  @Domain(55)
  record SignatureDigest(Signature signature) {}

  private Lottery() {}

  /** Returns signer's secret for an epoch. It depends only on the key, so it survives disk loss. */
  public static Hash deriveSecret(Signer signer, int ledger, int epoch) {
    return Hashing.hashRecord(
        new SignatureDigest(signer.signRecord(new SecretInput(ledger, epoch))));
  }

  public static Hash computeCommitment(Hash secret) {
    return Hashing.hashRecord(new Commitment(secret));
  }

  public static SignedAcceptance acceptSeat(Signer signer, int operatorId, int ledger, int epoch) {
    Hash commitment = computeCommitment(deriveSecret(signer, ledger, epoch));
    SeatAcceptance acceptance = new SeatAcceptance(ledger, epoch, operatorId, commitment);
    return new SignedAcceptance(acceptance, signer.signRecord(acceptance));
  }

  /** Returns a value that only the chain can compute in advance. */
  static Hash drawRandomness(Signer chainSigner, int ledger, int epoch, long height) {
    return Hashing.hashRecord(
        new SignatureDigest(chainSigner.signRecord(new DrawInput(ledger, epoch, height))));
  }

  /**
   * Hashes the revealed secrets with the chain's randomness. No member knows the result before the
   * reveals close, so withholding gains nothing.
   */
  static Hash computeSeed(int ledger, int epoch, Collection<Hash> secrets, Hash chainRandomness) {
    return Hashing.hashRecord(new SeedInput(ledger, epoch, List.copyOf(secrets), chainRandomness));
  }

  static boolean isCommitted(Seat seat, Hash secret) {
    return computeCommitment(secret).equals(seat.commitment());
  }

  /** Returns a uniform permutation, in which the order of two ids is independent of the others. */
  static List<Integer> shuffleOperators(Hash seed, Collection<Integer> operatorIds) {
    SortedMap<Hash, Integer> tickets = new TreeMap<>();
    for (int operatorId : operatorIds) {
      tickets.put(Hashing.hashRecord(new Ticket(seed, operatorId)), operatorId);
    }
    return List.copyOf(tickets.values());
  }
}
