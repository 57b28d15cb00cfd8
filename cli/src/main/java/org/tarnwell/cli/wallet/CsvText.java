package org.tarnwell.cli.wallet;

import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.tarnwell.client.Texts;

/** Text of other people in a CSV file that the command writes. */
final class CsvText {
  /**
   * A spreadsheet that splits at another character than the comma ignores this file's quotation
   * marks, so a cell can also start after a semicolon, a bar or a space.
   */
  private static final Pattern FORMULA_START =
      Pattern.compile("(?<=^|[;|])(?=[\\h\"]*+[-=+@'＝＋－＠])|(?<= )(?=[\"']*+=[^ ])");

  private static final Pattern PLAIN_TEXT = Pattern.compile("[\\p{L}\\p{N} ]*");

  private CsvText() {}

  /**
   * Text that a spreadsheet would evaluate, or that starts with an apostrophe, gets an apostrophe
   * before it, so that a reader can always remove one. Control characters are escaped.
   */
  static String protectText(String text) {
    return FORMULA_START.matcher(Texts.escapeMemo(text)).replaceAll("'");
  }

  /** Returns text as a cell, which is quoted if it has punctuation. */
  static String formatCell(String text) {
    return PLAIN_TEXT.matcher(text).matches()
        ? text
        : CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get().format(protectText(text));
  }
}
