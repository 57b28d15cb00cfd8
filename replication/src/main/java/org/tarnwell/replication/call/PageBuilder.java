package org.tarnwell.replication.call;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.GrantProof;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.WalletState;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.storage.HistoryIndex;
import org.tarnwell.replication.storage.HistoryIndex.HistoryRow;
import org.tarnwell.replication.storage.HistoryLoad;

/**
 * Builds the answers to reads whose update is committed. Entries that are not in memory are read on
 * spare cores, unless those are busy (journal/call-pipeline.md).
 */
final class PageBuilder {
  /** Further pages are built on the node's thread, so no page waits long behind a flood. */
  private static final int MAX_LOADING_ENTRIES = 4096;

  /** A longer page would hold the node's thread for milliseconds, so it may wait behind more. */
  private static final int MAX_SHORT_PAGE_ENTRIES = 32;

  private static final int MAX_LOADING_ENTRIES_FOR_LONG_PAGE = 32_768;

  /** A smaller machine has no idle core, and a background read costs a third more in total. */
  private static final int MIN_CORE_COUNT = 4;

  /** A wallet's state, captured when the update at height was the head. */
  record CapturedRead(
      long height,
      Call.Read read,
      WalletState state,
      MerklePath statePath,
      @Nullable MerklePath noncePath,
      @Nullable GrantProof grants) {
    long getAfter() {
      return read.after() == Call.Read.LATEST
          ? Math.max(0, state.sequence() - read.limit())
          : Math.min(read.after(), state.sequence());
    }

    int getEntryCount() {
      return (int) Math.min(read.limit(), state.sequence() - getAfter());
    }

    long getThrough() {
      return getAfter() + getEntryCount();
    }
  }

  private record LoadingPage(CapturedRead capture, HistoryLoad load, Consumer<Answer> reply) {}

  private final NodeContext context;
  private final LedgerHead log;
  private List<LoadingPage> unsubmitted = new ArrayList<>();
  private int loadingEntryCount;

  /** A background task may still see the results of later removals, which are of a dead branch. */
  private long syncedRemovalCount = -1;

  private boolean isSyncing;

  PageBuilder(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
  }

  private HistoryIndex getIndex() {
    return log.getStorage().getIndex();
  }

  private long getRemovalCount() {
    return log.getStorage().getResults().getRemovalCount();
  }

  /** Returns the page, after reading its entries on this thread. */
  private Answer buildPage(CapturedRead capture) {
    return log.getDamagedUpdates()
        .readOrDefault(() -> createPage(capture, readRows(capture)), PendingCalls.DAMAGED_UPDATE);
  }

  private List<HistoryRow> readRows(CapturedRead capture) {
    return capture.getEntryCount() == 0
        ? List.of()
        : getIndex().listHistory(capture.read().wallet(), capture.getAfter(), capture.getThrough());
  }

  /** Passes reply the page, within this call or some time after {@link #startLoads}. */
  void answerRead(CapturedRead capture, Consumer<Answer> reply) {
    HistoryLoad load = mayLoadInBackground(capture) ? findLoad(capture) : null;
    List<HistoryRow> rows = load == null ? null : load.findKnownRows();
    if (load != null && rows == null) {
      loadingEntryCount += capture.getEntryCount();
      unsubmitted.add(new LoadingPage(capture, load, reply));
    } else {
      reply.accept(finishPage(capture, rows));
    }
  }

  /** Answers a read that is not part of a batch. Only a long page is worth a task of its own. */
  void answerSingleRead(CapturedRead capture, Consumer<Answer> reply) {
    if (capture.getEntryCount() > MAX_SHORT_PAGE_ENTRIES) {
      answerRead(capture, reply);
      startLoads();
    } else {
      reply.accept(buildPage(capture));
    }
  }

  private boolean mayLoadInBackground(CapturedRead capture) {
    int maxLoadingCount =
        capture.getEntryCount() > MAX_SHORT_PAGE_ENTRIES
            ? MAX_LOADING_ENTRIES_FOR_LONG_PAGE
            : MAX_LOADING_ENTRIES;
    if (capture.getEntryCount() == 0
        || context.host().getCoreCount() < MIN_CORE_COUNT
        || loadingEntryCount + capture.getEntryCount() > maxLoadingCount) {
      return false;
    }
    long removalCount = getRemovalCount();
    if (removalCount != syncedRemovalCount && !isSyncing) {
      isSyncing = true;
      context
          .host()
          .syncStore(
              () -> {
                isSyncing = false;
                syncedRemovalCount = removalCount;
              });
    }
    return removalCount == syncedRemovalCount;
  }

  private @Nullable HistoryLoad findLoad(CapturedRead capture) {
    return log.getDamagedUpdates()
        .readIfIntact(
            () ->
                getIndex()
                    .locateHistory(
                        capture.read().wallet(), capture.getAfter(), capture.getThrough()));
  }

  /** Starts one background task for the pages that {@link #answerRead} has left unanswered. */
  void startLoads() {
    if (unsubmitted.isEmpty()) {
      return;
    }
    List<LoadingPage> pages = unsubmitted;
    unsubmitted = new ArrayList<>();
    List<HistoryLoad> loads = pages.stream().map(LoadingPage::load).toList();
    long removalCount = syncedRemovalCount;
    context
        .host()
        .runInBackground(
            store -> loads.stream().map(load -> Optional.ofNullable(load.readRows(store))).toList(),
            loaded -> {
              boolean isCurrent = !log.isClosed() && removalCount == getRemovalCount();
              for (int index = 0; index < pages.size(); index++) {
                LoadingPage page = pages.get(index);
                loadingEntryCount -= page.capture().getEntryCount();
                page.reply()
                    .accept(
                        isCurrent
                            ? finishPage(page.capture(), loaded.get(index).orElse(null))
                            : CallGate.createUnavailable("the node's log changed during the read"));
              }
            });
  }

  /** Without rows this thread reads them, which also finds unsynced and damaged ones. */
  private Answer finishPage(CapturedRead capture, @Nullable List<HistoryRow> rows) {
    return rows == null
        ? buildPage(capture)
        : log.getDamagedUpdates()
            .readOrDefault(
                () -> {
                  getIndex().cacheRows(rows);
                  return createPage(capture, rows);
                },
                PendingCalls.DAMAGED_UPDATE);
  }

  private Answer createPage(CapturedRead capture, List<HistoryRow> rows) {
    HeaderProof header = log.findHeaderProof(capture.height());
    boolean needsAnchor = !rows.isEmpty() && capture.getThrough() < capture.state().sequence();
    ResultProof anchor =
        needsAnchor
            ? log.findProof(rows.getLast().location().height(), rows.getLast().location().index())
            : null;
    if (header == null
        || rows.size() != capture.getEntryCount()
        || (needsAnchor && anchor == null)) {
      return CallGate.createUnavailable(
          "this node is fetching the history of ledger=" + log.getLedgerId());
    }
    Answer.WalletPage page =
        new Answer.WalletPage(
            capture.state(),
            capture.statePath(),
            header,
            capture.noncePath(),
            rows.stream().map(HistoryRow::entry).toList(),
            anchor);
    if (!capture.read().withGrants()) {
      return page;
    }
    GrantProof grants = capture.grants();
    return grants == null
        ? CallGate.createUnavailable("ledger=" + log.getLedgerId() + " has no update of format 4")
        : new Answer.GrantsPage(page, grants.grants(), grants.path());
  }
}
