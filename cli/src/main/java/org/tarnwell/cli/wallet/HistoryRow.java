package org.tarnwell.cli.wallet;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.Texts;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * One history entry, as the command line shows it.
 *
 * @param time ISO 8601 in UTC; null for an entry of the genesis or of format 1
 * @param request the payment request that a credit has paid; only a history has it
 */
public record HistoryRow(
    JsonNumber sequence,
    EntryType type,
    long amount,
    long fee,
    long balance,
    UUID id,
    @Nullable String counterparty,
    String memo,
    JsonNumber chainHeight,
    @Nullable String time,
    @Nullable UUID request) {
  static final String CSV_HEADER =
      "sequence,chain_height,type,amount,fee,balance,id,counterparty,memo,time";
  static final String TEXT_FORMAT = "%8s  %-24s  %-17s  %15s  %6s  %15s  %-36s  %s";
  static final String TEXT_HEADER =
      TEXT_FORMAT.formatted(
          "SEQUENCE", "TIME", "TYPE", "AMOUNT", "FEE", "BALANCE", "ID", "COUNTERPARTY AND MEMO");

  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);
  private static final CSVFormat CSV =
      CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.NON_NUMERIC).get();

  public static HistoryRow createRow(Result.WalletEntry entry) {
    return createRow(entry, null);
  }

  static HistoryRow createRow(Result.WalletEntry entry, @Nullable UUID request) {
    return new HistoryRow(
        new JsonNumber(entry.sequence()),
        entry.type(),
        entry.amount(),
        entry.fee(),
        entry.balance(),
        entry.id(),
        formatCounterparty(entry),
        entry.memo(),
        new JsonNumber(entry.chainHeight()),
        entry.timeMillis() == 0 ? null : formatTime(Instant.ofEpochMilli(entry.timeMillis())),
        request);
  }

  static String formatTime(Instant time) {
    return TIME_FORMAT.format(time);
  }

  /** An entry holds a chain account or a key in the form of an address, which is no wallet's. */
  private static @Nullable String formatCounterparty(Result.WalletEntry entry) {
    Address counterparty = entry.counterparty();
    if (counterparty == null) {
      return null;
    }
    return switch (entry.type()) {
      case DEPOSIT, WITHDRAWAL -> new AccountAddress(counterparty.key()).toString();
      case SIGNING_KEY_SET, RECOVERY_KEY_SET, VIEW_KEY_ADDED, VIEW_KEY_REMOVED ->
          counterparty.key().toString();
      default -> counterparty.toString();
    };
  }

  String formatText() {
    return TEXT_FORMAT
        .formatted(
            sequence.value(),
            Objects.toString(time, "-"),
            getTypeName(),
            type.isOutflow() ? -amount : amount,
            fee,
            balance,
            id,
            Objects.toString(counterparty, "-")
                + (request == null ? "" : " for request " + request)
                + "  "
                + Texts.escapeMemo(memo))
        .stripTrailing();
  }

  String formatCsv() {
    return CSV.format(
        sequence.value(),
        chainHeight.value(),
        getTypeName(),
        amount,
        fee,
        balance,
        id.toString(),
        Objects.toString(counterparty, ""),
        CsvText.protectText(memo),
        Objects.toString(time, ""));
  }

  private String getTypeName() {
    return type.name().toLowerCase(Locale.ROOT);
  }
}
