package org.tarnwell.client;

import java.text.Normalizer;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Maps the id that a user gives a batch to the parent of its request ids. */
public final class BatchIds {
  private static final UUID BATCH_NAMESPACE =
      UUID.fromString("00000000-0000-8000-8000-000000000000");

  /** The white space of ECMAScript, so that both SDKs agree. */
  private static final String SPACE = "[\\s\\p{Z}\\uFEFF]";

  private static final Pattern SPACES = Pattern.compile(SPACE + "+");
  private static final Pattern OUTER_SPACES = Pattern.compile("^" + SPACE + "+|" + SPACE + "+\\z");
  private static final Pattern UNDECODED_TEXT = Pattern.compile("[\\p{Cs}\\uFFFD]");

  /** Copied text may hold such a character, and would then look equal but name another batch. */
  private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}]");

  /**
   * Unicode's Final_Sigma condition. String.toLowerCase has another rule, and ECMAScript this one.
   */
  private static final Pattern FINAL_SIGMA =
      Pattern.compile(
          "(%1$s%2$s*)Σ(?!%2$s*+%1$s)"
              .formatted(
                  "[\\p{IsLowercase}\\p{IsUppercase}\\p{Lt}]",
                  "[\\p{Mn}\\p{Me}\\p{Cf}\\p{Lm}\\p{Sk}'.:·՟״‘’‧]"));

  private BatchIds() {}

  /**
   * Returns the UUID of a batch: batchId itself if it is one, and otherwise a hash of that name.
   * Case, repeated spaces and Unicode normalization form do not distinguish names.
   */
  public static UUID deriveBatchUuid(String batchId) {
    String trimmed = OUTER_SPACES.matcher(batchId).replaceAll("");
    if (trimmed.isEmpty() || UNDECODED_TEXT.matcher(trimmed).find()) {
      throw new IllegalArgumentException("the batch id must be valid Unicode, and not empty");
    }
    String spaced =
        SPACES.matcher(Normalizer.normalize(trimmed, Normalizer.Form.NFKC)).replaceAll(" ");
    Matcher invisible = INVISIBLE_CHARACTER.matcher(spaced);
    if (invisible.find()) {
      throw new IllegalArgumentException(
          "the batch id has the invisible character U+%04X; type the id again"
              .formatted(invisible.group().codePointAt(0)));
    }
    String name =
        FINAL_SIGMA.matcher(spaced).replaceAll("$1ς").replace('Σ', 'σ').toLowerCase(Locale.ROOT);
    return name.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
        ? UUID.fromString(name)
        : RequestIds.deriveId(BATCH_NAMESPACE, "batch:" + name);
  }

  /** Returns whether id starts as the id of every row of the batch does. */
  public static boolean canBeRowId(UUID batchUuid, UUID id) {
    return (batchUuid.getMostSignificantBits() ^ id.getMostSignificantBits()) >>> Short.SIZE == 0;
  }

  /** Returns whether id, of a batch or of its row, derives from a name. */
  static boolean isNamed(UUID id) {
    return id.version() == 8 && canBeRowId(BATCH_NAMESPACE, id);
  }
}
