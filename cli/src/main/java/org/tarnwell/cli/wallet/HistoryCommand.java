package org.tarnwell.cli.wallet;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.client.WalletView;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.update.Result;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "history", description = "Print the verified history, oldest entry first.")
final class HistoryCommand extends ReadSubcommand {
  @Option(
      names = "--after",
      paramLabel = "SEQUENCE",
      description = "Skip the entries up to this sequence number.")
  private long after;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Print at most this many entries. Default: all.")
  private long limit = Long.MAX_VALUE;

  @Option(
      names = "--follow",
      description = "Keep printing new entries. With --json, each is one document on a line.")
  private boolean follow;

  @Mixin private PeriodOptions period = new PeriodOptions();

  @Option(names = "--csv", description = "Print CSV.")
  private boolean csv;

  @FunctionalInterface
  private interface RowFactory {
    CompletableFuture<HistoryRow> createRow(Result.WalletEntry entry);
  }

  record History(List<HistoryRow> entries) {}

  @Override
  int runCommand(NetworkClient client, Wallet wallet) {
    if (after < 0 || limit < 1) {
      throw createUsageError("--after must be at least 0 and --limit at least 1");
    }
    if (csv && isJson()) {
      throw createUsageError("--csv and --json exclude each other. Choose one.");
    }
    period.requireOrder();
    if (follow && period.isChosen()) {
      throw createUsageError("--follow excludes --from and --to. Use --after.");
    }
    WalletView firstPage = readPage(wallet, after, period.isChosen() ? 0 : limit);
    PaidRequests requests =
        new PaidRequests(client, wallet.getAddress().ledger(), this::printDiagnostic);
    RowFactory factory =
        entry ->
            csv
                ? CompletableFuture.completedFuture(HistoryRow.createRow(entry))
                : requests.createListedRow(entry);
    if (isJson() && !follow) {
      List<HistoryRow> rows = new ArrayList<>();
      visitRows(wallet, firstPage, factory, rows::add);
      return printResult(new History(rows), "");
    }
    if (!isJson()) {
      getOutput().println(csv ? HistoryRow.CSV_HEADER : HistoryRow.TEXT_HEADER);
    }
    long entryCount;
    try {
      entryCount = visitRows(wallet, firstPage, factory, this::printRow);
    } finally {
      flushOutput();
    }
    if (follow && entryCount < limit) {
      followEntries(wallet, csv ? factory : requests::createFollowedRow, after + entryCount);
    }
    return EXIT_SUCCESS;
  }

  /** Creates rows concurrently, and visits them in order. Returns their number. */
  private long visitRows(
      Wallet wallet, WalletView firstPage, RowFactory factory, Consumer<HistoryRow> visitor) {
    Queue<CompletableFuture<HistoryRow>> pendingRows = new ArrayDeque<>();
    try {
      return visitSelection(
          wallet,
          firstPage,
          entry -> {
            pendingRows.add(factory.createRow(entry));
            if (pendingRows.size() > PaidRequests.MAX_PENDING_LOOKUPS) {
              visitor.accept(pendingRows.remove().join());
            }
          });
    } finally {
      pendingRows.forEach(row -> visitor.accept(row.join()));
    }
  }

  /** Returns the number of entries visited. */
  private long visitSelection(
      Wallet wallet, WalletView firstPage, Consumer<Result.WalletEntry> visitor) {
    if (!period.isChosen()) {
      return visitEntries(wallet, firstPage, visitor) - after;
    }
    AtomicLong entryCount = new AtomicLong();
    wallet
        .readHistory(
            period.from,
            period.to,
            entry -> {
              if (entry.sequence() > after && entryCount.get() < limit) {
                entryCount.incrementAndGet();
                visitor.accept(entry);
              }
            })
        .join();
    return entryCount.get();
  }

  /** Stops at the first page's head, so that a busy wallet's listing ends. Returns the cursor. */
  private long visitEntries(
      Wallet wallet, WalletView firstPage, Consumer<Result.WalletEntry> visitor) {
    long entryCount = Math.min(limit, firstPage.state().sequence() - after);
    long cursor = after;
    for (WalletView page = firstPage;
        ;
        page = readPage(wallet, cursor, entryCount - (cursor - after))) {
      page.entries().forEach(visitor);
      cursor += page.entries().size();
      if (cursor - after >= entryCount) {
        return cursor;
      }
    }
  }

  private void followEntries(Wallet wallet, RowFactory factory, long cursor) {
    CompletableFuture<Object> finished = new CompletableFuture<>();
    CompletableFuture<?> following =
        wallet.followHistory(
            cursor,
            entry -> {
              if (!finished.isDone()) {
                printRow(factory.createRow(entry).join());
                flushOutput();
              }
              if (entry.sequence() - after >= limit) {
                finished.complete(entry);
              }
            });
    CompletableFuture.anyOf(finished, following).join();
  }

  private static WalletView readPage(Wallet wallet, long cursor, long entryCount) {
    return wallet
        .getHistory(cursor, (int) Math.min(entryCount, Limits.MAX_HISTORY_PAGE_ENTRIES))
        .join();
  }

  private void printRow(HistoryRow row) {
    getOutput()
        .println(
            isJson()
                ? formatJson(new History(List.of(row)))
                : csv ? row.formatCsv() : row.formatText());
  }
}
