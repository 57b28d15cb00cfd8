package org.tarnwell.client;

import org.tarnwell.protocol.api.Answer;

/** Makes text from another party safe for a terminal or a log. */
public final class Texts {
  private static final int MAX_DETAIL_LENGTH = 300;

  private Texts() {}

  /** Returns the code and the start of the detail, which is not yet escaped. */
  static String describeProblem(Answer.Problem problem) {
    return problem.code()
        + " "
        + problem.detail().substring(0, Math.min(problem.detail().length(), MAX_DETAIL_LENGTH));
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
