package org.tarnwell.client;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tarnwell.protocol.Limits;

/** Maps the id that a user gives a batch to the parent of its request ids. */
public final class BatchIds {
  static final UUID BATCH_NAMESPACE = UUID.fromString("00000000-0000-8000-8000-000000000000");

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

  private static final Pattern UNASSIGNED_CHARACTER = Pattern.compile("\\p{Cn}");

  /** Outside these ranges, runtimes disagree on whether a character makes a sigma final. */
  private static final Pattern UNSAFE_BESIDE_SIGMA =
      Pattern.compile(
          "[^\\u0021-\\u024f\\u0300-\\u0344\\u0386-\\u03ce\\u0400-\\u045f\\u1f00-\\u1ffc\\u2010-\\u2027\\u20ac]");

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
    UUID uuid =
        name.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
            ? UUID.fromString(name)
            : RequestIds.deriveId(BATCH_NAMESPACE, "batch:" + name);
    refuseAmbiguousCharacter(UNASSIGNED_CHARACTER.matcher(trimmed), uuid);
    for (String word : spaced.split(" ", -1)) {
      if (word.contains("Σ")) {
        refuseAmbiguousCharacter(UNSAFE_BESIDE_SIGMA.matcher(word), uuid);
      }
    }
    return uuid;
  }

  /** Returns what a statement shows for a valid batchId: its text, or if too long, its UUID. */
  static String formatStoredId(String batchId) {
    String text = OUTER_SPACES.matcher(batchId).replaceAll("");
    return text.getBytes(StandardCharsets.UTF_8).length <= Limits.MAX_MEMO_BYTES
        ? text
        : deriveBatchUuid(batchId).toString();
  }

  private static void refuseAmbiguousCharacter(Matcher character, UUID uuid) {
    if (character.find()) {
      throw new IllegalArgumentException(
          "the batch id has U+%04X, which clients read differently. Name a new batch without it. Continue a batch that was begun under this id only in the client that began it; in this client its id is %s"
              .formatted(character.group().codePointAt(0), uuid));
    }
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
