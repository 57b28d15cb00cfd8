package org.tarnwell.server.outbound;

import java.net.IDN;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;

/**
 * An http or https URL. Unlike {@link URI#getHost}, it accepts the underscores of container names,
 * and international names.
 *
 * @param host in ASCII
 * @param target the path and the query, in ASCII
 */
public record HttpUrl(String scheme, String host, int port, String target) {
  private static final int MAX_PORT = 65_535;

  /** Throws IllegalArgumentException, whose message omits text, since that may hold a secret. */
  public static HttpUrl parseUrl(String text) {
    try {
      URI uri = URI.create(text);
      URL url = uri.toURL();
      if (url.getProtocol().matches("https?")
          && !url.getHost().isEmpty()
          && url.getUserInfo() == null
          && url.getPort() != 0
          && url.getPort() <= MAX_PORT) {
        String target = URI.create(uri.toASCIIString()).toURL().getFile();
        return new HttpUrl(
            url.getProtocol(),
            IDN.toASCII(url.getHost()).replaceAll("[\\[\\]]", ""),
            url.getPort(),
            target.startsWith("/") ? target : "/" + target);
      }
    } catch (MalformedURLException | IllegalArgumentException _) {
      // The next statement reports it.
    }
    throw new IllegalArgumentException(
        "expected an http or https URL with a host and a valid port, and without a password or a space");
  }
}
