package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.GrantTree;
import org.tarnwell.protocol.update.Result.KeySuccession;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Grant;

/**
 * The newest key succession of each wallet, of any ledger, that has announced one here. They decide
 * who acts for a grant's key (journal/bugs/replaced-key-charges-mandates.md). A wallet that lists a
 * replaced key is a claimant of that key. A thief of the key can make further wallets claimants.
 */
final class KeySuccessions {
  /** From this count on, a new succession takes the slot of one on which no grant depends. */
  static final int MIN_SLOTS = 8192;

  /** A grant depends on the succession of its payee, and on at most two others. */
  static final int SLOTS_PER_GRANT = 3;

  static final int MAX_KEYS = 64;
  private static final int SCAN_LENGTH = 256;

  private final GrantTable grants;
  private final UndoLog undoLog;
  private final List<KeySuccession> slots = new ArrayList<>();
  private final Map<Address, Integer> slotsByWallet = new HashMap<>();

  /** The signing key of each claimant, by replaced key. No decision depends on their order. */
  private final Map<PublicKey, Map<Address, PublicKey>> claimsByKey = new HashMap<>();

  private final SparseTree tree = new SparseTree(GrantTree.DEPTH);

  /** The last slot that was examined for reuse. */
  int scanIndex;

  KeySuccessions(GrantTable grants, UndoLog undoLog) {
    this.undoLog = undoLog;
    this.grants = grants;
  }

  /** Returns whether signer may end the grant, read it and use the ids of its scope. */
  boolean canSign(Grant grant, PublicKey signer) {
    PublicKey key = grant.terms().key();
    PublicKey payeeKey = findCertainSuccessor(grant);
    if (payeeKey != null) {
      return signer.equals(payeeKey);
    }
    return getClaims(key).isEmpty() ? signer.equals(key) : isSuccessor(key, signer);
  }

  /**
   * Returns false if a claimant may only end the grant. A claim that is not certain must be
   * undisputed, and cannot direct the money.
   */
  boolean allowsPayments(Grant grant) {
    int claimCount = getClaims(grant.terms().key()).size();
    return claimCount == 0
        || (grant.terms().payee() != null
            && (claimCount == 1 || findCertainSuccessor(grant) != null));
  }

  /**
   * Returns the payee's signing key if the grant's key was the payee's before the grant's creation.
   * A payee can also claim an arbiter's key that it has stolen since.
   */
  private @Nullable PublicKey findCertainSuccessor(Grant grant) {
    Integer slot = slotsByWallet.get(grant.terms().payee());
    if (slot == null) {
      return null;
    }
    KeySuccession succession = slots.get(slot);
    int index = succession.replacedKeys().indexOf(grant.terms().key());
    return index >= 0 && succession.provenMillis().get(index) <= grant.createdMillis()
        ? succession.signingKey()
        : null;
  }

  boolean isSuccessor(PublicKey replacedKey, PublicKey signer) {
    return getClaims(replacedKey).containsValue(signer);
  }

  /**
   * Claims the notice's keys and the signer of the previous notice, which a thief's rotations can
   * have displaced from those. Earlier claims on the keys of existing grants fill the remaining
   * room, or those keys would work again.
   */
  KeySuccession applyNotice(int source, ChannelMessage.KeyNotice notice) {
    Address wallet = new Address(source, notice.wallet());
    Integer slot = slotsByWallet.get(wallet);
    Map<PublicKey, Long> times = new LinkedHashMap<>();
    for (int index = 0; index < notice.replacedKeys().size(); index++) {
      times.putIfAbsent(notice.replacedKeys().get(index), notice.provenMillis().get(index));
    }
    if (slot != null) {
      KeySuccession earlier = slots.get(slot);
      if (!earlier.signingKey().equals(notice.signingKey())) {
        times.putIfAbsent(earlier.signingKey(), Long.MAX_VALUE);
      }
      // Older claims come later in the list. They stay, so a thief's rotations displace only its
      // own.
      List<PublicKey> keys = earlier.replacedKeys();
      List<PublicKey> neededKeys =
          keys.stream().filter(key -> grants.containsKey(key) && !times.containsKey(key)).toList();
      int droppedCount = Math.max(0, times.size() + neededKeys.size() - MAX_KEYS);
      for (PublicKey key : neededKeys.subList(droppedCount, neededKeys.size())) {
        times.put(key, earlier.provenMillis().get(keys.indexOf(key)));
      }
    }
    KeySuccession succession =
        new KeySuccession(
            wallet, notice.signingKey(), List.copyOf(times.keySet()), List.copyOf(times.values()));
    setSlot(slot == null ? findFreeSlot() : slot, succession);
    return succession;
  }

  /** Returns false, without effect, if the wallet has a slot or a key is repeated. */
  boolean restoreSlot(KeySuccession succession) {
    List<PublicKey> keys = succession.replacedKeys();
    if (slotsByWallet.containsKey(succession.wallet())
        || succession.provenMillis().size() != keys.size()
        || keys.stream().distinct().count() != keys.size()) {
      return false;
    }
    setSlot(slots.size(), succession);
    return true;
  }

  List<KeySuccession> listSlots() {
    return List.copyOf(slots);
  }

  int getSlotCount() {
    return slots.size();
  }

  /** Returns null if there is no slot. */
  @Nullable Hash computeRoot() {
    return slots.isEmpty() ? null : tree.computeRoot();
  }

  /** From maxCount on, some slot is free, so the scan ends. */
  private int findFreeSlot() {
    long maxCount = MIN_SLOTS + (long) SLOTS_PER_GRANT * grants.getRowCount();
    for (int count = 0;
        slots.size() >= MIN_SLOTS && (count < SCAN_LENGTH || slots.size() >= maxCount);
        count++) {
      scanIndex = Math.floorMod(scanIndex + 1, slots.size());
      if (!isNeeded(slots.get(scanIndex))) {
        return scanIndex;
      }
    }
    return slots.size();
  }

  /** Two claimants already dispute a key, so a third matters only as a payee. */
  private boolean isNeeded(KeySuccession succession) {
    return succession.replacedKeys().stream()
        .anyMatch(
            key ->
                grants.containsKeyAndPayee(key, succession.wallet())
                    || (grants.containsKey(key) && getClaims(key).size() <= 2));
  }

  private void setSlot(int slot, KeySuccession succession) {
    if (slot == slots.size()) {
      slots.add(succession);
      undoLog.addAction(
          () -> {
            removeClaims(slots.removeLast());
            tree.setLeaf(slot, Hash.ZERO);
          });
    } else {
      KeySuccession old = slots.set(slot, succession);
      undoLog.addAction(() -> setSlot(slot, old));
      removeClaims(old);
    }
    slotsByWallet.put(succession.wallet(), slot);
    for (PublicKey key : succession.replacedKeys()) {
      claimsByKey
          .computeIfAbsent(key, _ -> HashMap.newHashMap(1))
          .put(succession.wallet(), succession.signingKey());
    }
    tree.setLeaf(slot, Hashing.hashRecord(succession));
  }

  private void removeClaims(KeySuccession succession) {
    slotsByWallet.remove(succession.wallet());
    for (PublicKey key : succession.replacedKeys()) {
      Map<Address, PublicKey> claims = getClaims(key);
      claims.remove(succession.wallet());
      if (claims.isEmpty()) {
        claimsByKey.remove(key);
      }
    }
  }

  private Map<Address, PublicKey> getClaims(PublicKey key) {
    return claimsByKey.getOrDefault(key, Map.of());
  }
}
