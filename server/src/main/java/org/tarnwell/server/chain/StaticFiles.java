package org.tarnwell.server.chain;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.Router;

/** Serves the classpath directory {@code web/}. */
final class StaticFiles {
  /** No segment starts with a dot, so a path cannot leave the directory. */
  private static final Pattern FILE_PATH =
      Pattern.compile("(?:/[\\w-][\\w.-]{0,63}){1,8}\\.(\\w+)");

  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "mjs",
          "text/javascript; charset=utf-8",
          "json",
          "application/json",
          "svg",
          "image/svg+xml",
          "png",
          "image/png",
          "ico",
          "image/x-icon",
          "woff2",
          "font/woff2");

  private StaticFiles() {}

  static void serveFile(Exchange exchange) {
    String path =
        exchange.getPath().endsWith("/") ? exchange.getPath() + "index.html" : exchange.getPath();
    Matcher matcher = FILE_PATH.matcher(path);
    String mediaType = matcher.matches() ? MEDIA_TYPES.get(matcher.group(1)) : null;
    try (InputStream input =
        mediaType == null ? null : StaticFiles.class.getResourceAsStream("/web" + path)) {
      if (mediaType == null || input == null) {
        throw Router.createNotFound(exchange);
      } else {
        exchange.setHeader(
            "content-security-policy",
            "default-src 'self'; connect-src *; img-src 'self' data:; frame-ancestors 'none'");
        exchange.respondBytes(200, mediaType, input.readAllBytes());
      }
    } catch (IOException exception) {
      throw new ApiException(ProblemCode.UNAVAILABLE, "cannot read path=" + path);
    }
  }
}
