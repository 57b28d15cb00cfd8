package org.tarnwell.cli.wallet;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.EntryOrigin;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.StatementRow;
import org.tarnwell.client.Texts;
import org.tarnwell.client.Wallet;
import org.tarnwell.client.WalletStatement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "statement",
    description =
        "Print a period's opening and closing balances, and its entries with the request, batch and refunded payment of each.")
final class StatementCommand extends ReadSubcommand {
  @Mixin private PeriodOptions period = new PeriodOptions();

  @Option(names = "--csv", description = "Print CSV.")
  private boolean csv;

  @Override
  int runCommand(NetworkClient client, Wallet wallet) {
    if (csv && isJson()) {
      throw createUsageError("--csv and --json exclude each other. Choose one.");
    }
    period.requireOrder();
    WalletStatement statement = wallet.getStatement(period.from, period.to).join();
    if (isJson()) {
      List<StatementRow> rows = new ArrayList<>();
      wallet.readStatementRows(statement, rows::add).join();
      return printResult(
          StatementDocument.createDocument(
              wallet.getAddress(), period.from, period.to, statement, rows),
          "");
    }
    try {
      getOutput()
          .println(
              csv
                  ? HistoryRow.CSV_HEADER + ",request,batch,batch_name,refunded_payment"
                  : HistoryRow.TEXT_HEADER);
      printBalance("opening_balance", statement.openingBalance(), period.from);
      wallet.readStatementRows(statement, this::printRow).join();
      Instant end = Objects.requireNonNullElse(period.to, statement.ledgerTime());
      printBalance("closing_balance", statement.closingBalance(), end);
    } finally {
      flushOutput();
    }
    return EXIT_SUCCESS;
  }

  private void printBalance(String type, long balance, @Nullable Instant time) {
    String timeText = time == null ? "" : HistoryRow.formatTime(time);
    getOutput()
        .println(
            csv
                ? ",,%s,,,%s,,,,%s,,,,".formatted(type, balance, timeText)
                : HistoryRow.TEXT_FORMAT
                    .formatted("", timeText, type, "", "", balance, "", "")
                    .stripTrailing());
  }

  private void printRow(StatementRow row) {
    HistoryRow entry = HistoryRow.createRow(row.entry());
    EntryOrigin origin = row.origin();
    if (csv) {
      getOutput()
          .println(
              String.join(
                  ",",
                  entry.formatCsv(),
                  Objects.toString(origin.request(), ""),
                  Objects.toString(origin.batch(), ""),
                  CsvText.formatCell(Objects.toString(origin.batchName(), "")),
                  Objects.toString(origin.refundedPayment(), "")));
      return;
    }
    getOutput().println(entry.formatText());
    // On lines of their own, which no memo can imitate.
    printOrigin("request", origin.request());
    printOrigin("batch", origin.batch());
    printOrigin("batch name", origin.batchName());
    printOrigin("refunded payment", origin.refundedPayment());
  }

  private void printOrigin(String name, @Nullable Object id) {
    if (id != null) {
      getOutput().println(" ".repeat(10) + name + " " + Texts.escapeControls(id.toString()));
    }
  }
}
