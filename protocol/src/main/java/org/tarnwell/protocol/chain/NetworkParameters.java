package org.tarnwell.protocol.chain;

import java.util.List;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * The settings of a network that nodes follow. A block publishes them whenever they change.
 *
 * @param silenceBlocks how long an operator may be silent before it loses its ledger
 * @param disputeBlocks how long a report window with conflicting reports stays open
 * @param registrationFee burned when an operator registers
 * @param openingFee burned when a ledger opens, which prices a draw of a quorum
 * @param auditors the keys that may read every ledger's updates
 */
public record NetworkParameters(
    int silenceBlocks,
    int disputeBlocks,
    long registrationFee,
    long openingFee,
    List<PublicKey> auditors) {
  public NetworkParameters {
    if (silenceBlocks < 1 || disputeBlocks < 3 || registrationFee < 0 || openingFee < 0) {
      throw new IllegalArgumentException(
          "expected silenceBlocks=%d >= 1, disputeBlocks=%d >= 3, registrationFee=%d >= 0 and openingFee=%d >= 0"
              .formatted(silenceBlocks, disputeBlocks, registrationFee, openingFee));
    }
    auditors = List.copyOf(auditors);
  }

  /** Returns 30 blocks for both timeouts, fees of 1% and 10% of stakeAmount, and no auditor. */
  public static NetworkParameters createDefaults(long stakeAmount) {
    return new NetworkParameters(30, 30, stakeAmount / 100, stakeAmount / 10, List.of());
  }

  public NetworkParameters withSilenceBlocks(int blockCount) {
    return new NetworkParameters(blockCount, disputeBlocks, registrationFee, openingFee, auditors);
  }

  public NetworkParameters withAuditors(List<PublicKey> keys) {
    return new NetworkParameters(silenceBlocks, disputeBlocks, registrationFee, openingFee, keys);
  }
}
