package org.tarnwell.cli.common;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Left-aligned columns for a terminal. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();

  public TextTable(String... headings) {
    addRow((Object[]) headings);
  }

  /** Adds a row. A null cell is shown as a dash. */
  public TextTable addRow(@Nullable Object... cells) {
    rows.add(
        Arrays.stream(cells)
            .map(cell -> cell == null ? "-" : escapeControls(cell.toString()))
            .toList());
    return this;
  }

  /** Escapes what a terminal would interpret, so that another user's text stays text. */
  public static String escapeControls(String text) {
    StringBuilder escaped = new StringBuilder();
    text.codePoints()
        .forEach(
            codePoint -> {
              switch (Character.getType(codePoint)) {
                case Character.CONTROL,
                    Character.FORMAT,
                    Character.LINE_SEPARATOR,
                    Character.PARAGRAPH_SEPARATOR ->
                    escaped.append("\\u{%x}".formatted(codePoint));
                default -> escaped.appendCodePoint(codePoint);
              }
            });
    return escaped.toString();
  }

  /** As {@link #escapeControls}, but keeps line feeds. */
  public static String escapeLines(String text) {
    return Arrays.stream(text.split("\n", -1))
        .map(TextTable::escapeControls)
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
