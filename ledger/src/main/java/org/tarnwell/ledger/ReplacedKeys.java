package org.tarnwell.ledger;

import java.util.UUID;
import java.util.stream.LongStream;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Keeps each replaced signing key in the replay window, so that a recovery that was signed before
 * the replacement expires without reinstalling it
 * (journal/bugs/delayed-recovery-reinstalls-rotated-key.md).
 */
final class ReplacedKeys {
  /** A fingerprint cannot be renewed, so each chain height has its own. */
  @Domain(95)
  record Replacement(PublicKey wallet, PublicKey key, long chainHeight) {}

  private ReplacedKeys() {}

  static void recordReplacement(LedgerState state, PublicKey wallet, PublicKey key) {
    UUID fingerprint = Hashing.computeFingerprint(new Replacement(wallet, key, state.chainHeight));
    if (state.hasFormatFourRules() && !state.replayWindow.containsFingerprint(fingerprint)) {
      state.addFingerprint(fingerprint);
    }
  }

  /** Returns whether signed is a recovery to a key that has been replaced as the signing key. */
  static boolean isObsoleteRecovery(LedgerState state, SignedRequest signed) {
    if (!(signed.request().action() instanceof Action.SetSigningKey(PublicKey key))) {
      return false;
    }
    PublicKey wallet = signed.request().wallet().key();

    return signed.getSigner().equals(state.wallets.getKeys(wallet).recoveryKey())
        && LongStream.rangeClosed(
                state.chainHeight - ReplayWindow.RETENTION_BLOCKS, state.chainHeight)
            .mapToObj(height -> Hashing.computeFingerprint(new Replacement(wallet, key, height)))
            .anyMatch(state.replayWindow::containsFingerprint);
  }
}
