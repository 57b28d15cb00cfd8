package org.tarnwell.cli.wallet;

import java.util.regex.Pattern;
import org.tarnwell.client.Texts;

/** Text of other people in a CSV file that the command writes. */
final class CsvText {
  private static final Pattern NEEDS_APOSTROPHE = Pattern.compile("\\h*[-=+@'＝＋－＠]");

  private CsvText() {}

  /**
   * Text that a spreadsheet would evaluate, or that starts with an apostrophe, gets a leading
   * apostrophe, so that a reader can always remove one. Control characters are escaped.
   */
  static String protectText(String text) {
    String escaped = Texts.escapeControls(text);
    return NEEDS_APOSTROPHE.matcher(escaped).lookingAt() ? "'" + escaped : escaped;
  }
}
