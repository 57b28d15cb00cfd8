package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestWork;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletState;

/**
 * Limits what a client can make the ledger store without paying: wallets that never hold money, and
 * unpaid results (rejections, key changes and new grants). See journal/rations.md.
 */
final class Quotas {
  /** Never-funded wallets that open without work, beyond one for each funded wallet. */
  static final int FREE_WALLETS = 65_536;

  /** The shared allowance of unpaid results. Each block and each transfer restores one. */
  static final int FREE_RESULTS = 32_768;

  /** A funded wallet's own unpaid results per replay window, once the shared ones are gone. */
  static final int WALLET_SLOTS = 16;

  /** A wallet's first entries, its opening, recovery key and view key, count as one wallet. */
  private static final int SETUP_ENTRIES = 3;

  /** The same for the key of each open grant, which must not use up those of its wallet. */
  static final int GRANT_SLOTS = 2;

  /** Each request that a block admits past the quotas needs this much more work. */
  static final int WORK_STEP_BITS = 4;

  /** A slot is in use while its fingerprint is in the replay window. */
  @Domain(66)
  record Slot(PublicKey wallet, boolean isRecovery, int index, @Since(4) @Nullable UUID grantId) {}

  private final LedgerState state;
  int unpaidResultCount;
  int workCount;

  Quotas(LedgerState state) {
    this.state = state;
  }

  boolean hasFreeWallet() {
    return countFreeWallets() > 0;
  }

  private int countFreeWallets() {
    int unfundedCount = state.wallets.getUnfundedCount();
    return FREE_WALLETS + state.wallets.getWalletCount() - 2 * unfundedCount;
  }

  boolean hasFreeResults(int resultCount) {
    return unpaidResultCount + resultCount <= FREE_RESULTS;
  }

  /**
   * Returns whether request is unpaid although it applies. A grant pays for its end when it is
   * created.
   */
  boolean isUnpaidChange(Request request) {
    if (!(request.action() instanceof Action.SetRecoveryKey
        || request.action() instanceof Action.AddViewKey)) {
      return request.action() instanceof Action.KeyChange
          || request.action() instanceof Action.CreateGrant
          || request.action() instanceof Action.AnnounceKey;
    }
    WalletState wallet = state.wallets.findState(request.wallet().key());
    return !state.hasFormatFourRules() || wallet == null || wallet.sequence() >= SETUP_ENTRIES;
  }

  /**
   * Returns whether a rejection for reason uses the quota. An import skips an enrolled wallet by
   * this rejection. Only the operator can get it, whose transfers are free for it anyway.
   */
  boolean isUnpaidRejection(Request request, @Nullable Reason reason) {
    return reason != null
        && !(reason == Reason.ALREADY_OPEN
            && request.action() instanceof Action.Enroll
            && state.hasFormatFourRules());
  }

  boolean canOpenWallet(UUID fingerprint) {
    return hasFreeWallet() || hasWork(fingerprint);
  }

  boolean canStoreResults(SignedRequest signed, UUID fingerprint, int resultCount) {
    return hasFreeResults(resultCount)
        || findSlots(signed, resultCount) != null
        || (resultCount == 1 && hasWork(fingerprint));
  }

  /**
   * Returns whether the other requests of one update could use up a quota that signed may need. It
   * ignores the action and the balance, since those requests can turn any action into a rejection.
   */
  boolean isContended(SignedRequest signed) {
    int weight = signed.request().getWeight();
    return (!hasFreeResults(LedgerLimits.MAX_UPDATE_WEIGHT + weight)
            || countFreeWallets() <= Limits.MAX_UPDATE_ENTRIES)
        && findSlots(signed, weight) == null;
  }

  void chargeWallet() {
    if (!hasFreeWallet()) {
      workCount++;
    }
  }

  void chargeResults(SignedRequest signed, int resultCount) {
    if (state.isFormatOne()) {
      return;
    }
    if (hasFreeResults(resultCount)) {
      unpaidResultCount += resultCount;
      return;
    }
    List<UUID> slots = findSlots(signed, resultCount);
    if (slots == null) {
      workCount++;
    } else {
      slots.forEach(state::addFingerprint);
    }
  }

  void restoreResults(long count) {
    unpaidResultCount = (int) Math.max(0, unpaidResultCount - count);
  }

  void advanceBlocks(long blockCount) {
    restoreResults(blockCount);
    workCount = 0;
  }

  private boolean hasWork(UUID fingerprint) {
    return RequestWork.countBits(fingerprint) >= WORK_STEP_BITS * workCount;
  }

  /**
   * Returns slotCount free slots, or null. The recovery key has slots of its own, so that a thief
   * cannot use them up.
   */
  private @Nullable List<UUID> findSlots(SignedRequest signed, int slotCount) {
    WalletState wallet = state.wallets.findState(signed.request().wallet().key());
    if (wallet == null
        || wallet.awaitsFunds()
        || !state.hasRoomForFingerprints(slotCount + state.countFingerprints(signed.request()))) {
      return null;
    }
    GrantUse grant = signed.request().grant();
    if (grant != null && GrantRules.findOpenGrant(state, signed.request()) == null) {
      return null;
    }
    UUID grantId = grant == null ? null : grant.grantId();
    int maxCount = grant == null ? WALLET_SLOTS : GRANT_SLOTS;
    boolean isRecovery = signed.getSigner().equals(wallet.getKeys().recoveryKey());
    List<UUID> slots = new ArrayList<>();
    for (int index = 0; index < maxCount && slots.size() < slotCount; index++) {
      UUID slot = Hashing.computeFingerprint(new Slot(wallet.key(), isRecovery, index, grantId));
      if (!state.replayWindow.containsFingerprint(slot)) {
        slots.add(slot);
      }
    }
    return slots.size() == slotCount ? slots : null;
  }
}
