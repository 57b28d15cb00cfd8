package org.tarnwell.server.journal;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ProxySelector;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.server.config.EtcdConfig;
import org.tarnwell.server.outbound.HttpUrl;
import org.tarnwell.server.outbound.OriginClient;
import org.tarnwell.server.runtime.Log;

/**
 * A blocking client of etcd's JSON gateway. It repeats a failed request on the next member, so
 * every request must be idempotent. Reads are linearizable.
 */
final class EtcdGateway implements AutoCloseable {
  /** Exceeds an election, which takes 1 to 2 s with etcd's defaults. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final List<String> endpoints;
  private final List<OriginClient> clients;
  private int endpointIndex;

  EtcdGateway(Path configFile, EtcdConfig config) throws IOException {
    endpoints = config.endpoints();
    SSLContext tls = loadTls(configFile, config);
    clients =
        endpoints.stream()
            .map(HttpUrl::parseUrl)
            .map(
                url ->
                    new OriginClient(
                        url, tls, ProxySelector.of(null), CONNECT_TIMEOUT, ATTEMPT_TIMEOUT))
            .toList();
  }

  private static SSLContext loadTls(Path configFile, EtcdConfig config) throws IOException {
    try {
      SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
      if (config.certificateAuthorityFile() != null) {
        builder.trustManager(configFile.resolveSibling(config.certificateAuthorityFile()).toFile());
      }
      if (config.clientTls() != null) {
        builder.keyManager(
            configFile.resolveSibling(config.clientTls().certificateFile()).toFile(),
            configFile.resolveSibling(config.clientTls().privateKeyFile()).toFile());
      }
      return ((JdkSslContext) builder.build()).context();
    } catch (IllegalArgumentException exception) {
      throw new IOException(
          "cannot load the TLS files of journal_etcd: " + exception.getMessage(), exception);
    }
  }

  byte @Nullable [] findValue(String key) throws IOException {
    return readRange(key, key + "\0", 1).get(key);
  }

  /** Returns the first entries from fromKey on and below toKey, in the order of their keys. */
  Map<String, byte[]> readRange(String fromKey, String toKey, int limit) throws IOException {
    Map<?, ?> response =
        sendRequest(
            "range",
            Map.of("key", encodeKey(fromKey), "range_end", encodeKey(toKey), "limit", limit));
    Map<String, byte[]> entries = new LinkedHashMap<>();
    if (response.get("kvs") instanceof List<?> list) {
      for (Object item : list) {
        Map<?, ?> entry = (Map<?, ?>) item;
        entries.put(
            new String(decodeBytes(entry.get("key")), StandardCharsets.UTF_8),
            decodeBytes(entry.get("value")));
      }
    }
    return entries;
  }

  /**
   * Writes entries atomically if key has expectedValue, which is null for an absent key. Returns
   * false otherwise, and also if an earlier attempt of this call has changed key.
   */
  boolean putIfEqual(String key, byte @Nullable [] expectedValue, Map<String, byte[]> entries)
      throws IOException {
    Map<String, Object> comparison =
        expectedValue == null
            ? Map.of("key", encodeKey(key), "target", "CREATE", "create_revision", 0)
            : Map.of("key", encodeKey(key), "target", "VALUE", "value", encodeBytes(expectedValue));
    List<Object> puts = new ArrayList<>();
    entries.forEach(
        (name, value) ->
            puts.add(
                Map.of(
                    "request_put", Map.of("key", encodeKey(name), "value", encodeBytes(value)))));
    Map<?, ?> response =
        sendRequest("txn", Map.of("compare", List.of(comparison), "success", puts));
    return Boolean.TRUE.equals(response.get("succeeded"));
  }

  void deleteRange(String fromKey, String toKey) throws IOException {
    sendRequest("deleterange", Map.of("key", encodeKey(fromKey), "range_end", encodeKey(toKey)));
  }

  private Map<?, ?> sendRequest(String operation, Map<String, Object> content) throws IOException {
    byte[] body = Json.writeValue(content);
    long deadlineNanos = System.nanoTime() + REQUEST_TIMEOUT.toNanos();
    Map<String, String> failures = new LinkedHashMap<>();
    try {
      do {
        String endpoint = endpoints.get(endpointIndex);
        try {
          return sendAttempt(clients.get(endpointIndex), "/v3/kv/" + operation, body);
        } catch (IOException | MalformedException exception) {
          if (failures.put(endpoint, exception.getMessage()) == null) {
            Log.logWarning(
                "etcd_request_failed", "endpoint=" + endpoint + ": " + exception.getMessage());
          }
        }
        endpointIndex = (endpointIndex + 1) % endpoints.size();
        Thread.sleep(RETRY_DELAY);
      } while (System.nanoTime() - deadlineNanos < 0);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the request to etcd was interrupted");
    }
    throw new IOException(
        "no member has answered within timeout_s=" + REQUEST_TIMEOUT.toSeconds() + ": " + failures);
  }

  private static Map<?, ?> sendAttempt(OriginClient client, String target, byte[] body)
      throws IOException {
    // With this header, a member without a leader refuses at once.
    OriginClient.Response response =
        client.postJson(target, Map.of("Grpc-Metadata-Hasleader", "true"), body, true);
    if (response.status() == 200
        && Json.readValue(Object.class, response.body()) instanceof Map<?, ?> object
        && object.containsKey("header")) {
      return object;
    }
    throw new IOException(
        "status=%d body=%.200s".formatted(response.status(), response.body().strip()));
  }

  private static String encodeKey(String key) {
    return encodeBytes(key.getBytes(StandardCharsets.UTF_8));
  }

  private static String encodeBytes(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** The gateway omits an empty value. */
  private static byte[] decodeBytes(@Nullable Object text) {
    return text == null ? new byte[0] : Base64.getDecoder().decode(text.toString());
  }

  @Override
  public void close() {
    clients.forEach(OriginClient::close);
  }
}
