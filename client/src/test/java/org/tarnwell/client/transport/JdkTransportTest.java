package org.tarnwell.client.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JdkTransportTest {
  private static final InetAddress LISTENING = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress REFUSING = InetAddress.ofLiteral("127.0.0.2");
  private static final String PASSWORD = "test-only";

  @TempDir Path directory;

  @Test
  void reachesAHostWithAnUnderscore() throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(LISTENING, 0), 8);
    assertThat(fetchStatus(server, "http", "node_1", null, LISTENING)).isEqualTo(204);
  }

  @Test
  void reachesTheSecondAddressOfAHostName() throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(LISTENING, 0), 8);
    assertThat(fetchStatus(server, "http", "node.test", null, REFUSING, LISTENING)).isEqualTo(204);
  }

  @Test
  void secondAddressNeedsTheCertificateOfTheHostName() throws Exception {
    assertThat(fetchStatusOverTls("dns:node.test")).isEqualTo(204);
    assertThatThrownBy(() -> fetchStatusOverTls("ip:127.0.0.1"))
        .hasCauseInstanceOf(SSLHandshakeException.class);
  }

  @Test
  void secondAddressGetsTheHostNameIfTheJvmAllowsTheHeader() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.httpclient.allowRestrictedHeaders=host",
                "-cp",
                System.getProperty("java.class.path"),
                HostHeaderPrinter.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(process.inputReader().lines()).anyMatch(line -> line.matches("node\\.test:\\d+"));
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void secondAddressGetsTheHostNameInADefaultJvm() throws IOException {
    String hostHeader = captureHostHeader();
    expectFailure(
        "second-address-loses-host-header", () -> assertThat(hostHeader).startsWith("node.test:"));
  }

  /** Runs in its own JVM, because the JDK reads allowRestrictedHeaders once. */
  static final class HostHeaderPrinter {
    public static void main(String[] args) throws IOException {
      System.out.println(captureHostHeader());
    }
  }

  /** Returns the Host header that the second address of node.test receives. */
  private static String captureHostHeader() throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(LISTENING, 0), 8);
    CompletableFuture<String> hostHeader = new CompletableFuture<>();
    Filter recorder =
        Filter.beforeHandler(
            "records Host",
            exchange -> hostHeader.complete(exchange.getRequestHeaders().getFirst("Host")));
    assertThat(
            fetchStatus(server, List.of(recorder), "http", "node.test", null, REFUSING, LISTENING))
        .isEqualTo(204);
    return hostHeader.join();
  }

  /** The client trusts the server's certificate, which is issued to subjectName. */
  private int fetchStatusOverTls(String subjectName) throws Exception {
    Path file = directory.resolve(subjectName + ".p12");
    ProcessBuilder keytool =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
            "-genkeypair",
            "-alias",
            "node",
            "-keyalg",
            "EC",
            "-dname",
            "CN=node",
            "-ext",
            "san=" + subjectName,
            "-keystore",
            file.toString(),
            "-storepass",
            PASSWORD);
    assertThat(keytool.start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(store, PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    HttpsServer server = HttpsServer.create(new InetSocketAddress(LISTENING, 0), 8);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    String authorityPem =
        "-----BEGIN CERTIFICATE-----\n"
            + Base64.getMimeEncoder().encodeToString(store.getCertificate("node").getEncoded())
            + "\n-----END CERTIFICATE-----\n";
    return fetchStatus(server, "https", "node.test", authorityPem, REFUSING, LISTENING);
  }

  /** Starts and stops server. host resolves to addresses. */
  private static int fetchStatus(
      HttpServer server,
      String scheme,
      String host,
      String authorityPem,
      InetAddress... addresses) {
    return fetchStatus(server, List.of(), scheme, host, authorityPem, addresses);
  }

  private static int fetchStatus(
      HttpServer server,
      List<Filter> filters,
      String scheme,
      String host,
      String authorityPem,
      InetAddress... addresses) {
    server
        .createContext(
            "/v1/blocks",
            exchange -> {
              exchange.sendResponseHeaders(
                  exchange.getRequestURI().getQuery().equals("from=1") ? 204 : 400, -1);
              exchange.close();
            })
        .getFilters()
        .addAll(filters);
    server.start();
    CompletableFuture<Integer> status = new CompletableFuture<>();
    try (Transport transport =
        new JdkTransport(JdkTransport.createClient(authorityPem), Map.of(host, addresses)::get)) {
      URI uri =
          URI.create(
              "%s://%s:%d/v1/blocks?from=1".formatted(scheme, host, server.getAddress().getPort()));
      transport.sendExchange(
          new Transport.Exchange(uri, "application/json", null, Duration.ofSeconds(60)),
          new Transport.ResponseHandler() {
            @Override
            public void onStatus(int value) {
              status.complete(value);
            }

            @Override
            public void onData(ByteBuffer data) {}

            @Override
            public void onComplete() {}

            @Override
            public void onFailure(Throwable cause) {
              status.completeExceptionally(cause);
            }
          });
      return status.join();
    } finally {
      server.stop(0);
    }
  }
}
