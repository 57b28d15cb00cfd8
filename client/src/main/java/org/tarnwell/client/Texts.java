package org.tarnwell.client;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tarnwell.protocol.api.Answer;

/** Makes text from another party safe for a terminal or a log. */
public final class Texts {
  private static final int MAX_DETAIL_LENGTH = 300;

  /** Includes the bidirectional embeddings, overrides and isolates, and the byte order mark. */
  private static final Pattern UNSAFE_IN_MEMO =
      Pattern.compile("[\\p{Cc}\\p{Cs}\\p{Zl}\\p{Zp}\\u202a-\\u202e\\u2066-\\u2069\\ufeff]");

  private Texts() {}

  /** Returns the code and the start of the detail, which is not yet escaped. */
  static String describeProblem(Answer.Problem problem) {
    return problem.code()
        + " "
        + problem.detail().substring(0, Math.min(problem.detail().length(), MAX_DETAIL_LENGTH));
  }

  /**
   * As {@link #escapeControls}, but keeps the format characters that spelling and emoji need. The
   * web page has the same rule.
   */
  public static String escapeMemo(String memo) {
    return UNSAFE_IN_MEMO
        .matcher(memo)
        .replaceAll(match -> Matcher.quoteReplacement(escapeControls(match.group())));
  }

  /** Replaces each control, format and line separator character by its Java escape. */
  public static String escapeControls(String text) {
    StringBuilder escaped = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            codePoint -> {
              switch (Character.getType(codePoint)) {
                case Character.CONTROL,
                    Character.FORMAT,
                    Character.LINE_SEPARATOR,
                    Character.PARAGRAPH_SEPARATOR,
                    Character.SURROGATE -> {
                  for (char unit : Character.toChars(codePoint)) {
                    escaped.append("\\u%04x".formatted((int) unit));
                  }
                }
                default -> escaped.appendCodePoint(codePoint);
              }
            });
    return escaped.toString();
  }
}
