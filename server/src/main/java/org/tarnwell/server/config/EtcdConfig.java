package org.tarnwell.server.config;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.server.outbound.HttpUrl;

/**
 * The etcd cluster that holds the chain's journal. Paths are relative to the configuration file.
 *
 * @param endpoints the members' client URLs
 * @param certificateAuthorityFile a PEM certificate, trusted for the endpoints
 * @param clientTls the certificate that the chain shows to the members
 */
public record EtcdConfig(
    List<String> endpoints,
    @Nullable String certificateAuthorityFile,
    @Nullable TlsConfig clientTls) {
  public EtcdConfig {
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("journal_etcd.endpoints must not be empty");
    }
    Set<String> schemes =
        certificateAuthorityFile == null && clientTls == null
            ? Set.of("http", "https")
            : Set.of("https");
    for (String endpoint : endpoints) {
      if (!isOrigin(endpoint, schemes)) {
        throw new IllegalArgumentException(
            "endpoint=%s of journal_etcd must be https://HOST:PORT, or http://HOST:PORT without TLS files"
                .formatted(endpoint));
      }
    }
  }

  private static boolean isOrigin(String endpoint, Set<String> schemes) {
    try {
      HttpUrl url = HttpUrl.parseUrl(endpoint);
      return schemes.contains(url.scheme()) && url.target().equals("/");
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
