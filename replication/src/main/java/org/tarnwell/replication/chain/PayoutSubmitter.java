package org.tarnwell.replication.chain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.PayoutApproval;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Location;
import org.tarnwell.settlement.PayoutWeight;

/**
 * Submits a ledger's withdrawals until the chain has paid them. It stores nothing: the ledger's
 * total minus the vault's is the unpaid amount, and the log holds the entries that make it up.
 */
public final class PayoutSubmitter {
  /** How long the other participants leave a withdrawal to the leader. */
  private static final int MEMBER_DELAY_BLOCKS = 2;

  /** More than a block holds. */
  private static final int MAX_SUBMISSIONS_PER_BLOCK = 64;

  private static final int MAX_UNPAID_ENTRIES = 4096;
  private static final int MAX_SCANNED_UPDATES_PER_CALL = 32;

  /** How long a dropped entry, whose weight grows meanwhile, stays unread at most. */
  private static final int RESCAN_BLOCKS = 60;

  /** The factor by which each search for older entries reaches further back. */
  private static final int LOOKBACK_FACTOR = 8;

  /** The total of a damaged header. */
  private static final long UNKNOWN_TOTAL = -1;

  /** The view cannot yet tell whether an update's withdrawals are paid. */
  private static final int AWAITS_EXTRACTS = -1;

  /** foundAt is the chain height at which this process first saw the entry. */
  private record Payout(Location location, long amount, long chainHeight, long foundAt) {}

  private final Signer signer;
  private final NodeHost host;
  private final ChainView chain;
  private final LedgerLog log;
  private final int ledger;
  private final int self;

  /** By entry hash. */
  private final Map<Hash, Payout> unpaid = new HashMap<>();

  /** The entries that format 1 may have paid. */
  private final Map<Hash, Payout> untracked = new HashMap<>();

  private final Set<Hash> submitted = new HashSet<>();

  /** The scanned heights whose results await a repair, least recently read first. */
  private final SequencedSet<Long> damagedHeights = new LinkedHashSet<>();

  /** The entries of the updates with scanFloor < height <= scannedHeight have been read. */
  private long scanFloor = Long.MAX_VALUE;

  private long scannedHeight = Long.MAX_VALUE;

  /** The sum of the amounts that were read but did not fit into unpaid. */
  private long droppedAmount;

  /** The chain height at which droppedAmount became positive. */
  private long droppedAt;

  private long chainHeight;

  public PayoutSubmitter(
      NodeSettings settings, NodeHost host, ChainView chain, LedgerLog log, int ledger, int self) {
    this.signer = settings.signer();
    this.host = host;
    this.chain = chain;
    this.log = log;
    this.ledger = ledger;
    this.self = self;
  }

  /** Call it on every tick, with the header of the log's highest certificate. */
  public void submitPayouts(Header certified, boolean isLeader) {
    long unpaidAmount =
        certified.totals().withdrawn()
            - Objects.requireNonNull(chain.findLedger(ledger)).vault().withdrawn();
    if (unpaidAmount <= 0 || scannedHeight > certified.height()) {
      unpaid.clear();
      untracked.clear();
      restartScan(certified.height());
    }
    if (chainHeight != chain.getHeight()) {
      if (!Stream.concat(unpaid.values().stream(), untracked.values().stream())
          .allMatch(payout -> requestPayouts(payout.chainHeight()))) {
        return;
      }
      chainHeight = chain.getHeight();
      submitted.clear();
      unpaid.entrySet().removeIf(this::isPaid);
      untracked.entrySet().removeIf(this::isPaid);
      retryDamagedUpdates();
    }
    if (unpaidAmount <= 0) {
      return;
    }
    findEntries(certified, unpaidAmount);
    List<Map.Entry<Hash, Payout>> due = new ArrayList<>(listWindow(unpaid, chainHeight, 0));
    // The window moves with the chain's height, so that the members' approvals coincide.
    due.addAll(listWindow(untracked, chain.getUntrackedHeight(), chainHeight / 2));
    for (Map.Entry<Hash, Payout> entry : due) {
      Payout payout = entry.getValue();
      if ((isLeader || chainHeight >= payout.foundAt() + MEMBER_DELAY_BLOCKS)
          && submitted.add(entry.getKey())) {
        submitPayout(payout.location());
      }
    }
  }

  /**
   * Returns whether the view can tell if an entry of entryHeight is paid; otherwise fetches that.
   */
  private boolean requestPayouts(long entryHeight) {
    return chain.requestExtracts(ledger, entryHeight + 1, chain.getHeight());
  }

  private boolean isPaid(Map.Entry<Hash, Payout> entry) {
    return chain.isPaid(ledger, entry.getKey(), entry.getValue().chainHeight());
  }

  /** All members compute the same window, so that their approvals coincide. */
  private static List<Map.Entry<Hash, Payout>> listWindow(
      Map<Hash, Payout> payouts, long weightHeight, long windowIndex) {
    long windowCount = Math.max(1, Math.ceilDiv(payouts.size(), MAX_SUBMISSIONS_PER_BLOCK));
    return payouts.entrySet().stream()
        .sorted(createComparator(weightHeight))
        .skip(windowIndex % windowCount * MAX_SUBMISSIONS_PER_BLOCK)
        .limit(MAX_SUBMISSIONS_PER_BLOCK)
        .toList();
  }

  /** Returns the chain's order at weightHeight. */
  private static Comparator<Map.Entry<Hash, Payout>> createComparator(long weightHeight) {
    return Map.Entry.comparingByValue(
        Comparator.comparingDouble(
                (Payout payout) ->
                    -PayoutWeight.computeWeight(
                        payout.amount(), payout.chainHeight(), weightHeight))
            .thenComparingLong(payout -> payout.location().height())
            .thenComparingInt(payout -> payout.location().index()));
  }

  /** Reads new updates, then older ones until the entries that it holds explain unpaidAmount. */
  private void findEntries(Header certified, long unpaidAmount) {
    long floor = log.getState().backfillHeight();
    if (scanFloor < floor) {
      scanFloor = floor;
      scannedHeight = Math.max(scannedHeight, floor);
    }
    int entryCount = 0;
    for (int count = 0;
        count < MAX_SCANNED_UPDATES_PER_CALL && entryCount < MAX_UNPAID_ENTRIES;
        count++) {
      if (scannedHeight < certified.height()) {
        long height = findNextWithdrawalHeight(certified.height());
        int addedCount = addEntries(height);
        if (addedCount == AWAITS_EXTRACTS) {
          return;
        }
        scannedHeight = height;
        entryCount += addedCount;
        dropExcessEntries();
      } else if (isDroppedEntryDue()) {
        restartScan(scanFloor);
      } else if (unpaid.values().stream().mapToLong(Payout::amount).sum() + droppedAmount
          >= unpaidAmount) {
        untracked.clear();
        return;
      } else if (scanFloor > floor) {
        restartScan(
            Math.max(
                floor,
                certified.height() - LOOKBACK_FACTOR * (certified.height() - scanFloor + 1)));
      } else {
        return;
      }
    }
  }

  private void retryDamagedUpdates() {
    int retryCount = Math.min(damagedHeights.size(), MAX_SCANNED_UPDATES_PER_CALL);
    for (int count = 0; count < retryCount; count++) {
      long height = damagedHeights.removeFirst();
      if (addEntries(height) == AWAITS_EXTRACTS) {
        damagedHeights.add(height);
      }
      dropExcessEntries();
    }
  }

  private boolean isDroppedEntryDue() {
    return droppedAmount > 0
        && (unpaid.size() < MAX_SUBMISSIONS_PER_BLOCK || chainHeight >= droppedAt + RESCAN_BLOCKS);
  }

  private void restartScan(long floor) {
    scanFloor = floor;
    scannedHeight = floor;
    droppedAmount = 0;
    damagedHeights.clear();
  }

  /** Returns the first update after scannedHeight that may raise the total, or else lastHeight. */
  private long findNextWithdrawalHeight(long lastHeight) {
    long total = getWithdrawnTotal(scannedHeight);
    long low = scannedHeight + 1;
    long high = lastHeight;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (total == UNKNOWN_TOTAL || getWithdrawnTotal(middle) != total) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns the ledger's total at height, 0 below the stored updates, or UNKNOWN_TOTAL. */
  private long getWithdrawnTotal(long height) {
    return log.getDamagedUpdates()
        .readOrDefault(
            () -> {
              LedgerLog.SignedHeader stored = log.findHeader(height);
              return stored == null ? 0 : stored.header().totals().withdrawn();
            },
            UNKNOWN_TOTAL);
  }

  /** Returns the number of withdrawals in the update, or AWAITS_EXTRACTS. */
  private int addEntries(long height) {
    long total = getWithdrawnTotal(height);
    if (total != UNKNOWN_TOTAL && total == getWithdrawnTotal(height - 1)) {
      return 0;
    }
    List<Result> results =
        log.getDamagedUpdates().readIfIntact(() -> log.getResults().listResults(height));
    if (results == null) {
      damagedHeights.add(height);
      return 0;
    }
    int entryCount = 0;
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof Result.WalletEntry entry && entry.isPayableWithdrawal()) {
        if (!requestPayouts(entry.chainHeight())) {
          return AWAITS_EXTRACTS;
        }
        entryCount++;
        Hash hash = entry.computeHash();
        if (!chain.isPaid(ledger, hash, entry.chainHeight())) {
          (entry.chainHeight() < chain.getUntrackedHeight() ? untracked : unpaid)
              .putIfAbsent(
                  hash,
                  new Payout(
                      new Location(height, index),
                      entry.amount(),
                      entry.chainHeight(),
                      chainHeight));
        }
      }
    }
    return entryCount;
  }

  private void dropExcessEntries() {
    if (unpaid.size() <= MAX_UNPAID_ENTRIES) {
      return;
    }
    if (droppedAmount == 0) {
      droppedAt = chainHeight;
    }
    for (Hash hash :
        unpaid.entrySet().stream()
            .sorted(createComparator(chainHeight))
            .skip(MAX_UNPAID_ENTRIES)
            .map(Map.Entry::getKey)
            .toList()) {
      droppedAmount += Objects.requireNonNull(unpaid.remove(hash)).amount();
    }
  }

  /** Submits the entry's proof if the chain would accept it, or else this member's approval. */
  private void submitPayout(Location location) {
    HeaderProof header =
        log.getDamagedUpdates().readIfIntact(() -> log.findHeaderProof(location.height()));
    ResultProof proof =
        header == null || !isAccepted(header)
            ? null
            : log.getDamagedUpdates()
                .readIfIntact(() -> log.getResults().findProof(location, header));
    Transaction withdrawal = proof == null ? null : new Transaction.Withdrawal(proof.redact());
    if (withdrawal != null
        && Encoding.encodeValue(Transaction.class, withdrawal).length
            <= Limits.MAX_TRANSACTION_BYTES) {
      host.submitTransaction(withdrawal);
      return;
    }
    EpochRecord epoch = Objects.requireNonNull(chain.findCurrentEpoch(ledger));
    Result entry =
        log.getDamagedUpdates().readIfIntact(() -> log.getResults().findResult(location));
    if (entry != null && epoch.findSeat(self) != null) {
      Signature signature =
          signer.signRecord(new PayoutApproval(ledger, epoch.epoch(), entry.computeHash()));
      host.submitTransaction(
          new Transaction.ApprovePayout(
              ledger, epoch.epoch(), entry.redact(), List.of(new NodeSignature(self, signature))));
    }
  }

  private boolean isAccepted(HeaderProof proof) {
    EpochRecord epoch = chain.findEpoch(ledger, proof.certificate().header().epoch());
    return epoch != null && !epoch.isRetiredAt(chainHeight + 1);
  }
}
