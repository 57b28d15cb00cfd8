package org.tarnwell.replication.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Table;

/**
 * The end of a ledger's log in a store that was moved aside.
 *
 * @param update the highest update whose header is intact
 * @param uncertifiedUpdates the updates above the certified height whose headers are intact
 * @param certificate the highest intact certificate
 */
public record QuarantinedHead(
    UpdateId update,
    List<UpdateId> uncertifiedUpdates,
    @Nullable Certificate certificate,
    @Nullable Certificate handover) {

  /** Returns the heads of ledger in the stores that liveStore has replaced. */
  static List<QuarantinedHead> readHeads(Store liveStore, int ledger) {
    List<QuarantinedHead> heads = new ArrayList<>();
    for (Store store : liveStore.listQuarantinedStores()) {
      QuarantinedHead head = readHead(store, ledger);
      if (head != null) {
        heads.add(head);
      }
    }
    return heads;
  }

  /** Returns null if store shows no update of ledger. */
  public static @Nullable QuarantinedHead readHead(Store store, int ledger) {
    try {
      LedgerLog log = new LedgerLog(store, ledger);
      LedgerLog.SignedHeader head = findIntactRow(log::findHeader, log.getState().headHeight());
      Certificate certificate =
          findIntactRow(log::findCertificate, log.getState().certifiedHeight());
      UpdateId update = head == null ? null : head.header().computeId();
      if (certificate != null
          && (update == null || certificate.header().height() > update.height())) {
        update = certificate.header().computeId();
      }
      if (update == null) {
        return null;
      }
      long height = update.height();
      List<UpdateId> uncertifiedUpdates =
          LongStream.rangeClosed(
                  Math.max(log.getState().certifiedHeight(), height - LedgerHead.WINDOW) + 1,
                  height)
              .mapToObj(log::findHeader)
              .filter(Objects::nonNull)
              .map(signed -> signed.header().computeId())
              .toList();
      return new QuarantinedHead(update, uncertifiedUpdates, certificate, log.findHandover());
    } catch (MalformedException _) {
      // A row that cannot be decoded serves no update, and must not stop the node.
      return null;
    }
  }

  /**
   * Returns whether damage may hide the last update, lock or certificate of ledger in a store that
   * liveStore has replaced.
   */
  public static boolean isAnyHeadUnknown(Store liveStore, int ledger) {
    return liveStore.listQuarantinedStores().stream()
        .anyMatch(store -> isHeadUnknown(store, ledger));
  }

  private static boolean isHeadUnknown(Store store, int ledger) {
    try {
      LedgerLog log = new LedgerLog(store, ledger);
      LedgerLog.State state = log.getState();
      LedgerLog.SignedHeader head = log.findHeader(state.headHeight());
      return store.mayHaveLostWrite(Table.LOG_STATE.createKey(ledger))
          || isRowUnreadable(store, Table.HEADER, ledger, state.headHeight())
          || isRowUnreadable(store, Table.CERTIFICATE, ledger, state.certifiedHeight())
          || (head != null
              && store.mayHaveLostWrite(
                  Table.EPOCH_STATE.createKey(ledger, head.header().epoch())));
    } catch (MalformedException _) {
      return true;
    }
  }

  private static boolean isRowUnreadable(Store store, Table table, int ledger, long height) {
    byte[] key = table.createKey(ledger, height);
    return height > 0 && store.getValue(key) == null && store.mayHaveLostWrite(key);
  }

  private static <T> @Nullable T findIntactRow(LongFunction<@Nullable T> findRow, long maxHeight) {
    for (long height = maxHeight; height > Math.max(0, maxHeight - LedgerHead.WINDOW); height--) {
      T row = findRow.apply(height);
      if (row != null) {
        return row;
      }
    }
    return null;
  }

  public long getCertifiedHeight() {
    return certificate == null ? 0 : certificate.header().height();
  }

  /** Returns whether proof is of another fork, so that update cannot have been committed. */
  public boolean conflictsWith(@Nullable QuorumProof proof) {
    return proof != null
        && uncertifiedUpdates.stream().anyMatch(proof.header().computeId()::conflictsWith);
  }

  /** Returns whether the chain has yet to decide where the epoch of update ends. */
  public boolean isUndecided(LedgerEpochs epochs) {
    return !epochs.isVoid(update) && findEpochEnd(epochs) == null;
  }

  /** Returns the height of update, or that of its epoch's end if the chain has voided the rest. */
  long getValidHeight(LedgerEpochs epochs) {
    UpdateId end = findEpochEnd(epochs);
    return end == null ? update.height() : Math.min(end.height(), update.height());
  }

  private @Nullable UpdateId findEpochEnd(LedgerEpochs epochs) {
    EpochRecord epoch = epochs.findEpoch(update.epoch());
    return epoch == null ? null : epochs.findFinalUpdate(epoch);
  }
}
