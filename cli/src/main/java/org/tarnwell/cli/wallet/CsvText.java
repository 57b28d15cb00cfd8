package org.tarnwell.cli.wallet;

import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.tarnwell.client.Texts;

/** Text of other people in a CSV file that the command writes. */
final class CsvText {
  private static final Pattern NEEDS_APOSTROPHE = Pattern.compile("\\h*[-=+@'＝＋－＠]");

  private static final Pattern PLAIN_TEXT = Pattern.compile("[\\p{L}\\p{N} ]*");

  private CsvText() {}

  /**
   * Text that a spreadsheet would evaluate, or that starts with an apostrophe, gets a leading
   * apostrophe, so that a reader can always remove one. Control characters are escaped.
   */
  static String protectText(String text) {
    String escaped = Texts.escapeControls(text);
    return NEEDS_APOSTROPHE.matcher(escaped).lookingAt() ? "'" + escaped : escaped;
  }

  /**
   * Returns text as a cell. A spreadsheet may also split at a semicolon or a space, and evaluate
   * what follows, so any text with punctuation is quoted.
   */
  static String formatCell(String text) {
    return PLAIN_TEXT.matcher(text).matches()
        ? text
        : CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get().format(protectText(text));
  }
}
