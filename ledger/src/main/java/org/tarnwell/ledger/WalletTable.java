package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.WalletKeys;
import org.tarnwell.protocol.wallet.WalletState;

/** All wallets of a ledger, in the order in which they were opened. No update removes one. */
final class WalletTable {
  static final int ABSENT = KeyIndex.ABSENT;

  private static final int KEY_OFFSET = 0;
  private static final int BALANCE_OFFSET = PublicKey.LENGTH;
  private static final int SEQUENCE_OFFSET = BALANCE_OFFSET + Long.BYTES;
  private static final int HEAD_OFFSET = SEQUENCE_OFFSET + Long.BYTES;
  private static final int RECOVERY_KEY_OFFSET = HEAD_OFFSET + Hash.LENGTH;

  /** The enrolled flags of 64 consecutive wallets. */
  @Domain(31)
  record EnrollmentWord(long flags) {}

  /** Hashed into the head of the wallet at index, while that has no entry. */
  @Domain(79)
  record HeadSaltInput(Hash secret, int index) {}

  private final UndoLog undoLog;
  private final PagedArray rows = new PagedArray(RECOVERY_KEY_OFFSET + PublicKey.LENGTH);
  private final PagedArray enrollmentWords = new PagedArray(Long.BYTES);
  private final KeyIndex<PublicKey> keyIndex =
      new KeyIndex<>(PublicKey::computeLongHashCode, this::getKey);
  private final IncrementalTree tree =
      new IncrementalTree(index -> Hashing.hashRecord(getState(index)));
  private final IncrementalTree enrollmentTree =
      new IncrementalTree(
          word -> Hashing.hashRecord(new EnrollmentWord(enrollmentWords.getLong(word, 0))));

  /** The wallets that have only added a recovery key, as most have. It is in their row. */
  private final BitSet keysInRow = new BitSet(0);

  /** The keys of the other wallets that have changed any. */
  private final Map<Integer, WalletKeys> changedKeys = new HashMap<>();

  private final BitSet unfunded = new BitSet(0);
  private int unfundedCount;
  private long historyEntryCount;
  private final List<Cursor> cursors = new ArrayList<>(0);

  /** Iterates over the wallets as of its creation, by keeping the old value of changed rows. */
  private final class Cursor implements Iterator<SnapshotChunk.Wallet> {
    private final int endIndex = getWalletCount();
    private final Map<Integer, SnapshotChunk.Wallet> oldRows = new HashMap<>();
    private int nextIndex;

    @Override
    public boolean hasNext() {
      return nextIndex < endIndex;
    }

    @Override
    public SnapshotChunk.Wallet next() {
      int index = nextIndex++;
      if (!hasNext()) {
        cursors.remove(this);
      }
      SnapshotChunk.Wallet old = oldRows.remove(index);
      return old == null ? readRow(index) : old;
    }

    void preserveRow(int index) {
      if (index >= nextIndex && index < endIndex) {
        oldRows.computeIfAbsent(index, this::readRow);
      }
    }

    private SnapshotChunk.Wallet readRow(int index) {
      return new SnapshotChunk.Wallet(getState(index), isEnrolled(index));
    }
  }

  WalletTable(UndoLog undoLog) {
    this.undoLog = undoLog;
  }

  /** Returns the current wallets, unaffected by later changes. */
  Iterator<SnapshotChunk.Wallet> openCursor() {
    Cursor cursor = new Cursor();
    if (cursor.hasNext()) {
      cursors.add(cursor);
    }
    return cursor;
  }

  void closeCursors() {
    cursors.clear();
  }

  int getWalletCount() {
    return rows.getRowCount();
  }

  /** Returns the number of wallets plus the lengths of their histories. */
  long getEntryCount() {
    return getWalletCount() + historyEntryCount;
  }

  int findIndex(PublicKey key) {
    return keyIndex.findReference(key);
  }

  /** Appends a wallet whose key is absent, and returns its index. */
  int appendWallet(WalletState state) {
    undoLog.addAction(this::removeLastWallet);
    int index = rows.appendRow();
    rows.setBytes32(index, KEY_OFFSET, state.key());
    keyIndex.insertKey(state.key(), index);
    updateWallet(index, state.balance(), state.sequence());
    setHead(index, state.head());
    if (state.keys() != null) {
      storeKeys(index, state.keys());
    }
    setUnfunded(index, state.awaitsFunds());
    if (index % Long.SIZE == 0) {
      enrollmentTree.markDirty(enrollmentWords.appendRow());
    }
    return index;
  }

  /** The undo log has already restored the row to zeros. */
  private void removeLastWallet() {
    int index = getWalletCount() - 1;
    keyIndex.removeKey(getKey(index));
    storeKeys(index, null);
    rows.truncateRows(index);
    tree.removeLastLeaf();
    if (index % Long.SIZE == 0) {
      enrollmentWords.truncateRows(index / Long.SIZE);
      enrollmentTree.removeLastLeaf();
    }
  }

  private void setUnfunded(int index, boolean isUnfunded) {
    if (unfunded.get(index) != isUnfunded) {
      unfunded.set(index, isUnfunded);
      unfundedCount += isUnfunded ? 1 : -1;
    }
  }

  int openIfAbsent(PublicKey key) {
    int index = findIndex(key);
    return index == ABSENT ? appendWallet(new WalletState(key, 0, 0, Hash.ZERO)) : index;
  }

  void updateWallet(int index, long balance, long sequence) {
    preserveRow(index);
    if (undoLog.isRecording()) {
      addRowAction(index);
    }
    if (balance > 0) {
      setUnfunded(index, false);
    }
    rows.setLong(index, BALANCE_OFFSET, balance);
    historyEntryCount += sequence - rows.getLong(index, SEQUENCE_OFFSET);
    rows.setLong(index, SEQUENCE_OFFSET, sequence);
    tree.markDirty(index);
  }

  private void addRowAction(int index) {
    long balance = getBalance(index);
    long sequence = getSequence(index);
    Hash head = getHead(index);
    boolean isUnfunded = unfunded.get(index);
    undoLog.addAction(
        () -> {
          updateWallet(index, balance, sequence);
          setHead(index, head);
          setUnfunded(index, isUnfunded);
        });
  }

  /** Completes an {@link #updateWallet}. Threads may set the heads of different wallets at once. */
  void setHead(int index, Hash head) {
    rows.setBytes32(index, HEAD_OFFSET, head);
  }

  /** A wallet's leaf is its neighbor's sibling, and with a zero head it would confirm a balance. */
  void saltIfUntouched(int index, Hash secret) {
    if (getSequence(index) == 0 && getHead(index).equals(Hash.ZERO)) {
      // One update salts all wallets, and an action for each would not fit in the heap.
      undoLog.discardBelow(Long.MAX_VALUE);
      updateWallet(index, getBalance(index), 0);
      setHead(index, Hashing.hashRecord(new HeadSaltInput(secret, index)));
    }
  }

  long getSequence(int index) {
    return rows.getLong(index, SEQUENCE_OFFSET);
  }

  /** During an update, it lacks the entries that the {@link ResultLog} has not yet linked. */
  Hash getHead(int index) {
    return rows.getHash(index, HEAD_OFFSET);
  }

  long getBalance(int index) {
    return rows.getLong(index, BALANCE_OFFSET);
  }

  WalletState getState(int index) {
    PublicKey key = getKey(index);
    return new WalletState(
        key,
        getBalance(index),
        getSequence(index),
        getHead(index),
        findKeys(index, key),
        unfunded.get(index));
  }

  @Nullable WalletState findState(PublicKey key) {
    int index = findIndex(key);
    return index == ABSENT ? null : getState(index);
  }

  /** Returns the default keys for a wallet that is not open. */
  WalletKeys getKeys(PublicKey wallet) {
    int index = keysInRow.isEmpty() && changedKeys.isEmpty() ? ABSENT : findIndex(wallet);
    WalletKeys keys = index == ABSENT ? null : findKeys(index, wallet);
    return keys == null ? WalletKeys.createDefault(wallet) : keys;
  }

  /** wallet is the key at index. Returns null until its first key change. */
  private @Nullable WalletKeys findKeys(int index, PublicKey wallet) {
    if (keysInRow.get(index)) {
      return new WalletKeys(wallet, rows.getKey(index, RECOVERY_KEY_OFFSET), List.of());
    }
    return changedKeys.isEmpty() ? null : changedKeys.get(index);
  }

  private void storeKeys(int index, @Nullable WalletKeys keys) {
    if (keys == null) {
      keysInRow.clear(index);
      changedKeys.remove(index);
      return;
    }
    PublicKey recoveryKey = keys.recoveryKey();
    if (recoveryKey != null
        && keys.viewKeys().isEmpty()
        && keys.signingKey().equals(getKey(index))) {
      rows.setBytes32(index, RECOVERY_KEY_OFFSET, recoveryKey);
      keysInRow.set(index);
      changedKeys.remove(index);
    } else {
      keysInRow.clear(index);
      changedKeys.put(index, keys);
    }
  }

  List<PublicKey> listViewKeys(int index) {
    WalletKeys keys = changedKeys.isEmpty() ? null : changedKeys.get(index);
    return keys == null ? List.of() : keys.viewKeys();
  }

  /** keys is null to restore a wallet that has never changed a key. */
  void setKeys(int index, @Nullable WalletKeys keys) {
    preserveRow(index);
    WalletKeys oldKeys = findKeys(index, getKey(index));
    undoLog.addAction(() -> setKeys(index, oldKeys));
    storeKeys(index, keys);
    tree.markDirty(index);
  }

  int getUnfundedCount() {
    return unfundedCount;
  }

  boolean isEnrolled(int index) {
    return (enrollmentWords.getLong(index / Long.SIZE, 0) & 1L << (index % Long.SIZE)) != 0;
  }

  void markEnrolled(int index) {
    preserveRow(index);
    int word = index / Long.SIZE;
    long flags = enrollmentWords.getLong(word, 0);
    undoLog.addAction(() -> setEnrollmentWord(word, flags));
    setEnrollmentWord(word, flags | 1L << (index % Long.SIZE));
  }

  private void setEnrollmentWord(int word, long flags) {
    enrollmentWords.setLong(word, 0, flags);
    enrollmentTree.markDirty(word);
  }

  Hash computeRoot() {
    return tree.computeRoot();
  }

  /** Does the work of the next {@link #computeRoot}. */
  void rehashTree(Workers workers) {
    tree.computeRoot(workers);
  }

  Hash computeEnrollmentRoot() {
    return enrollmentTree.computeRoot();
  }

  List<Hash> listSiblings(int index) {
    return tree.listSiblings(index);
  }

  private void preserveRow(int index) {
    for (int position = 0; position < cursors.size(); position++) {
      cursors.get(position).preserveRow(index);
    }
  }

  PublicKey getKey(int index) {
    return rows.getKey(index, KEY_OFFSET);
  }
}
