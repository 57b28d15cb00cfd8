package org.tarnwell.server.http;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tarnwell.client.WireFormat;

/** Ranks the two response formats by an Accept header (RFC 9110, section 12.5.1). */
final class AcceptHeader {
  private static final Pattern QUALITY = Pattern.compile(";\\s*q=([01](?:\\.[0-9]*)?)\\s*(?:;|$)");

  private AcceptHeader() {}

  /** A wildcard selects only JSON. Of two named types with equal quality, the first wins. */
  static WireFormat selectFormat(String accept) {
    double binaryQuality = 0;
    double jsonQuality = -1;
    double wildcardQuality = 0;
    boolean isBinaryFirst = false;
    for (String range : accept.toLowerCase(Locale.ROOT).split(",", -1)) {
      String mediaType = range.split(";", -1)[0].strip();
      if (mediaType.equals(WireFormat.BINARY.getMediaType())) {
        binaryQuality = parseQuality(range);
        isBinaryFirst = jsonQuality < 0;
      } else if (mediaType.equals("application/json") || mediaType.equals("application/x-ndjson")) {
        jsonQuality = Math.max(jsonQuality, parseQuality(range));
      } else if (mediaType.equals("*/*") || mediaType.equals("application/*")) {
        wildcardQuality = parseQuality(range);
      }
    }
    int order = Double.compare(binaryQuality, jsonQuality < 0 ? wildcardQuality : jsonQuality);
    return binaryQuality > 0 && (order > 0 || (order == 0 && isBinaryFirst))
        ? WireFormat.BINARY
        : WireFormat.JSON;
  }

  private static double parseQuality(String range) {
    Matcher matcher = QUALITY.matcher(range);
    return matcher.find() ? Double.parseDouble(matcher.group(1)) : 1;
  }
}
