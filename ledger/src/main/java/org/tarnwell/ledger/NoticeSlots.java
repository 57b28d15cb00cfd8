package org.tarnwell.ledger;

import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Gives a funded wallet's new signing key one AnnounceKey per ledger outside the {@link Quotas}.
 * Only that key can use these slots, so the key that it replaced cannot use them up. All state is
 * fingerprints in the replay window.
 */
final class NoticeSlots {
  /** How many keys that a wallet's signing key installs get slots, per replay window. */
  static final int MAX_ROTATIONS = 1;

  /** The same for its recovery key. */
  static final int MAX_RECOVERIES = 2;

  /** The most fingerprints that {@link #recordInstallation} adds. */
  static final int INSTALLATION_FINGERPRINTS = 2;

  @Domain(200)
  record Installation(PublicKey wallet, boolean isRecovery, int index) {}

  @Domain(201)
  record InstalledKey(PublicKey wallet, PublicKey key) {}

  @Domain(202)
  record UsedSlot(PublicKey wallet, PublicKey key, int ledger) {}

  private NoticeSlots() {}

  static void recordInstallation(
      LedgerState state, PublicKey wallet, PublicKey key, boolean isRecovery) {
    UUID installedKey = Hashing.computeFingerprint(new InstalledKey(wallet, key));
    if (!state.hasFormatFiveRules()
        || Objects.requireNonNull(state.wallets.findState(wallet)).awaitsFunds()
        || state.replayWindow.containsFingerprint(installedKey)) {
      return;
    }
    for (int index = 0; index < (isRecovery ? MAX_RECOVERIES : MAX_ROTATIONS); index++) {
      UUID installation = Hashing.computeFingerprint(new Installation(wallet, isRecovery, index));
      if (!state.replayWindow.containsFingerprint(installation)) {
        state.addFingerprint(installation);
        state.addFingerprint(installedKey);
        return;
      }
    }
  }

  /** Returns the fingerprint of the free slot for signed, or null. */
  static @Nullable UUID findFreeSlot(LedgerState state, SignedRequest signed) {
    if (!(signed.request().action() instanceof Action.AnnounceKey(int ledger))) {
      return null;
    }
    PublicKey wallet = signed.request().wallet().key();
    UUID installedKey = Hashing.computeFingerprint(new InstalledKey(wallet, signed.getSigner()));
    UUID slot = Hashing.computeFingerprint(new UsedSlot(wallet, signed.getSigner(), ledger));
    return state.replayWindow.containsFingerprint(installedKey)
            && !state.replayWindow.containsFingerprint(slot)
            && state.hasRoomForFingerprints(1 + state.countFingerprints(signed.request()))
        ? slot
        : null;
  }
}
