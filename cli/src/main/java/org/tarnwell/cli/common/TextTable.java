package org.tarnwell.cli.common;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.Texts;

/** Left-aligned columns for a terminal. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();

  public TextTable(String... headings) {
    addRow((Object[]) headings);
  }

  /** Adds a row. A null cell is shown as a dash. */
  public TextTable addRow(@Nullable Object... cells) {
    rows.add(Arrays.stream(cells).map(TextTable::formatCell).toList());
    return this;
  }

  private static String formatCell(@Nullable Object cell) {
    return switch (cell) {
      case null -> "-";
      case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
      default -> Texts.escapeControls(cell.toString());
    };
  }

  /** Escapes what a terminal would interpret, except line feeds. */
  public static String escapeLines(String text) {
    return Arrays.stream(text.split("\n", -1))
        .map(Texts::escapeControls)
        .collect(Collectors.joining("\n"));
  }

  @Override
  public String toString() {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    List<String> lines = new ArrayList<>();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      lines.add(line.toString().stripTrailing());
    }
    return String.join("\n", lines);
  }
}
