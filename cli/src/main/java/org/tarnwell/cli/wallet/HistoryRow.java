package org.tarnwell.cli.wallet;

import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.Texts;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/** One history entry, as the command line shows it. */
record HistoryRow(
    JsonNumber sequence,
    EntryType type,
    long amount,
    long fee,
    long balance,
    UUID id,
    @Nullable Address counterparty,
    String memo,
    JsonNumber chainHeight) {
  static final String CSV_HEADER =
      "sequence,chain_height,type,amount,fee,balance,id,counterparty,memo";
  private static final String TEXT_FORMAT = "%8s  %-17s  %15s  %6s  %15s  %-36s  %s";
  static final String TEXT_HEADER =
      TEXT_FORMAT.formatted(
          "SEQUENCE", "TYPE", "AMOUNT", "FEE", "BALANCE", "ID", "COUNTERPARTY AND MEMO");

  private static final CSVFormat CSV =
      CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.NON_NUMERIC).get();
  private static final Pattern NEEDS_APOSTROPHE =
      Pattern.compile("\\h*[-=+@'\uFF1D\uFF0B\uFF0D\uFF20]");

  static HistoryRow createRow(Result.WalletEntry entry) {
    return new HistoryRow(
        new JsonNumber(entry.sequence()),
        entry.type(),
        entry.amount(),
        entry.fee(),
        entry.balance(),
        entry.id(),
        entry.counterparty(),
        entry.memo(),
        new JsonNumber(entry.chainHeight()));
  }

  String formatText() {
    return TEXT_FORMAT
        .formatted(
            sequence.value(),
            getTypeName(),
            type.isOutflow() ? -amount : amount,
            fee,
            balance,
            id,
            Objects.toString(counterparty, "-") + "  " + Texts.escapeControls(memo))
        .stripTrailing();
  }

  /**
   * Anyone who pays the wallet chooses the memo. One that a spreadsheet would evaluate, or that
   * starts with an apostrophe, gets a leading apostrophe, so that a reader can always remove it.
   */
  String formatCsv() {
    String text = Texts.escapeControls(memo);
    return CSV.format(
        sequence.value(),
        chainHeight.value(),
        getTypeName(),
        amount,
        fee,
        balance,
        id.toString(),
        Objects.toString(counterparty, ""),
        NEEDS_APOSTROPHE.matcher(text).lookingAt() ? "'" + text : text);
  }

  private String getTypeName() {
    return type.name().toLowerCase(Locale.ROOT);
  }
}
