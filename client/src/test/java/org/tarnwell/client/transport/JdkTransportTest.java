package org.tarnwell.client.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.Authenticator;
import java.net.CookieManager;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JdkTransportTest {
  private static final InetAddress LISTENING = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress REFUSING = InetAddress.ofLiteral("127.0.0.2");
  private static final int WRONG_HOST_STATUS = 421;
  private static final String PASSWORD = "test-only";

  @TempDir Path directory;

  @Test
  void reachesTheSecondAddressOfAHostWithAnUnderscore() throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(LISTENING, 0), 8);
    int status = fetchStatus(server, "http", "node_1", null, REFUSING, LISTENING);
    assertThat(status).isIn(204, WRONG_HOST_STATUS);
    expectFailure("underscore-name-loses-host-header", () -> assertThat(status).isEqualTo(204));
  }

  @Test
  void reachesTheSecondAddressOfAHostName() throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(LISTENING, 0), 8);
    assertThat(fetchStatus(server, "http", "node.test", null, REFUSING, LISTENING)).isEqualTo(204);
  }

  @Test
  void everyAddressGetsTheHostNameIfTheJvmAllowsTheHeader() throws Exception {
    assertBothNamesArrive("-Dsun.net.http.allowRestrictedHeaders=true", "127.0.0.2");
  }

  @Test
  void firstAddressGetsAHostNameWithAnUnderscore() throws Exception {
    assertBothNamesArrive("-Dsun.net.http.allowRestrictedHeaders=false", "127.0.0.1");
  }

  private void assertBothNamesArrive(String jvmOption, String firstAddress) throws Exception {
    Path hostsFile =
        Files.writeString(directory.resolve("hosts"), firstAddress + " node.test node_1\n");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                jvmOption,
                "-Djdk.net.hosts.file=" + hostsFile,
                "-cp",
                System.getProperty("java.class.path"),
                StatusPrinter.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(process.inputReader().lines()).contains("node.test=204", "node_1=204");
    assertThat(process.waitFor()).isZero();
  }

  /**
   * Runs in its own JVM, because the JDK reads allowRestrictedHeaders and the hosts file's name
   * once.
   */
  static final class StatusPrinter {
    public static void main(String[] args) throws IOException {
      for (String host : List.of("node.test", "node_1")) {
        HttpServer server = HttpServer.create(new InetSocketAddress(LISTENING, 0), 8);
        System.out.println(
            host
                + "="
                + fetchStatus(server, "http", host, null, InetAddress.getByName(host), LISTENING));
      }
    }
  }

  @Test
  void nameOfTheSecondAddressIsNotResolvedAgain() throws IOException {
    InetAddress named = InetAddress.getByAddress("localhost", new byte[] {127, 0, 0, 3});
    HttpServer server = HttpServer.create(new InetSocketAddress(named, 0), 8);
    assertThat(fetchStatus(server, "http", "localhost", null, REFUSING, named)).isEqualTo(204);
  }

  @Test
  void secondAddressNeedsTheCertificateOfTheHostName() throws Exception {
    assertThat(fetchStatusOverTls("dns:localhost")).isEqualTo(204);
    assertThatThrownBy(() -> fetchStatusOverTls("ip:127.0.0.1"))
        .hasCauseInstanceOf(SSLHandshakeException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 302, 401, 503})
  void secondAddressExchangesBodiesWithAnyStatus(int status) throws IOException {
    String body = "0123456789".repeat(10_000);
    HttpHandler echo =
        exchange -> {
          byte[] received = exchange.getRequestBody().readAllBytes();
          exchange.getResponseHeaders().add("WWW-Authenticate", "Bearer");
          exchange.getResponseHeaders().add("Location", "/other");
          exchange.sendResponseHeaders(status, 0);
          exchange.getResponseBody().write(received);
          exchange.close();
        };
    ResponseRecorder response = postToSecondAddress(echo, body, Duration.ofSeconds(60));
    assertThat(response.status.join()).isEqualTo(status);
    assertThat(response.body.toString()).isEqualTo(body);
  }

  @Test
  void truncatedResponseOfASecondAddressFails() {
    HttpHandler truncate =
        exchange -> {
          exchange.sendResponseHeaders(200, 10);
          exchange.getResponseBody().write(1);
          exchange.getResponseBody().flush();
          throw new IOException("closes the connection");
        };
    assertThatThrownBy(() -> postToSecondAddress(truncate, "", Duration.ofSeconds(60)))
        .hasCauseInstanceOf(IOException.class);
  }

  @Test
  void closingTheTransportClosesAPendingConnectionToASecondAddress() throws IOException {
    ResponseRecorder response = new ResponseRecorder();
    try (ServerSocket server = new ServerSocket(0, 8, LISTENING)) {
      server.setSoTimeout(60_000);
      Transport transport = startPost(server.getLocalPort(), "", Duration.ofSeconds(60), response);
      // The first connection only selects the address.
      server.accept().close();
      try (Socket connection = server.accept()) {
        connection.setSoTimeout(60_000);
        assertThat(connection.getInputStream().readNBytes(4)).asString().isEqualTo("POST");
        transport.close();
        assertThat(connection.getInputStream().readAllBytes()).asString().contains("node.test");
      }
    }
    assertThatThrownBy(response.status::join).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void secondAddressGetsTheCredentialsAndCookiesOfTheClient() throws IOException {
    List<String> receivedCookies = new CopyOnWriteArrayList<>();
    HttpHandler requirePassword =
        exchange -> {
          Headers headers = exchange.getRequestHeaders();
          boolean isAuthorized =
              "Basic dXNlcjp0ZXN0LW9ubHk=".equals(headers.getFirst("Authorization"));
          if (isAuthorized) {
            receivedCookies.add(Objects.requireNonNullElse(headers.getFirst("Cookie"), ""));
          }
          exchange.getResponseHeaders().add("WWW-Authenticate", "Basic realm=\"gateway\"");
          exchange.getResponseHeaders().add("Set-Cookie", "session=1");
          exchange.sendResponseHeaders(isAuthorized ? 204 : 401, -1);
          exchange.close();
        };
    HttpClient client =
        HttpClient.newBuilder()
            .cookieHandler(new CookieManager())
            .authenticator(
                new Authenticator() {
                  @Override
                  protected PasswordAuthentication getPasswordAuthentication() {
                    return new PasswordAuthentication("user", PASSWORD.toCharArray());
                  }
                })
            .build();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(LISTENING, 0), 8, "/", requirePassword);
    server.start();
    URI uri = URI.create("http://node.test:" + server.getAddress().getPort() + "/v1/batch");
    try (Transport transport =
        new JdkTransport(client, _ -> new InetAddress[] {REFUSING, LISTENING})) {
      for (int index = 0; index < 2; index++) {
        ResponseRecorder response = new ResponseRecorder();
        transport.sendExchange(
            new Transport.Exchange(uri, "text/plain", new byte[1], Duration.ofSeconds(60)),
            response);
        assertThat(response.status.join()).isEqualTo(204);
      }
    } finally {
      server.stop(0);
    }
    assertThat(receivedCookies).containsExactly("", "session=1");
  }

  @Test
  void silentSecondAddressTimesOut() {
    assertThatThrownBy(() -> postToSecondAddress(_ -> {}, "", Duration.ofMillis(300)))
        .hasCauseInstanceOf(TimeoutException.class);
  }

  private static ResponseRecorder postToSecondAddress(
      HttpHandler handler, String body, Duration timeout) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(LISTENING, 0), 8, "/", handler);
    server.start();
    ResponseRecorder response = new ResponseRecorder();
    try (Transport _ = startPost(server.getAddress().getPort(), body, timeout, response)) {
      response.status.join();
      return response;
    } finally {
      server.stop(0);
    }
  }

  private static Transport startPost(
      int port, String body, Duration timeout, ResponseRecorder response) {
    Transport transport =
        new JdkTransport(
            JdkTransport.createClient(null), _ -> new InetAddress[] {REFUSING, LISTENING});
    URI uri = URI.create("http://node.test:" + port + "/v1/batch");
    transport.sendExchange(
        new Transport.Exchange(uri, "text/plain", body.getBytes(StandardCharsets.UTF_8), timeout),
        response);
    return transport;
  }

  private static final class ResponseRecorder implements Transport.ResponseHandler {
    /** Completes at the end of the response. */
    final CompletableFuture<Integer> status = new CompletableFuture<>();

    final StringBuilder body = new StringBuilder();
    private int statusCode;

    @Override
    public void onStatus(int value) {
      statusCode = value;
    }

    @Override
    public void onData(ByteBuffer data) {
      body.append(StandardCharsets.UTF_8.decode(data));
    }

    @Override
    public void onComplete() {
      status.complete(statusCode);
    }

    @Override
    public void onFailure(Throwable cause) {
      status.completeExceptionally(cause);
    }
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
    return fetchStatus(server, "https", "localhost", authorityPem, REFUSING, LISTENING);
  }

  /**
   * Starts and stops server, which requires host in the Host header. host resolves to addresses.
   */
  private static int fetchStatus(
      HttpServer server,
      String scheme,
      String host,
      String authorityPem,
      InetAddress... addresses) {
    String expectedHost = host + ":" + server.getAddress().getPort();
    server.createContext(
        "/v1/blocks",
        exchange -> {
          URI target = exchange.getRequestURI();
          // nginx refuses an underscore in an absolute target.
          boolean isValid = target.getQuery().equals("from=1") && !target.toString().contains("_");
          if (exchange instanceof HttpsExchange secure) {
            isValid &=
                ((ExtendedSSLSession) secure.getSSLSession())
                    .getRequestedServerNames()
                    .contains(new SNIHostName(host));
          }
          int hostStatus =
              expectedHost.equals(exchange.getRequestHeaders().getFirst("Host"))
                  ? 204
                  : WRONG_HOST_STATUS;
          exchange.sendResponseHeaders(isValid ? hostStatus : 400, -1);
          exchange.close();
        });
    server.start();
    ResponseRecorder response = new ResponseRecorder();
    try (Transport transport =
        new JdkTransport(JdkTransport.createClient(authorityPem), Map.of(host, addresses)::get)) {
      URI uri =
          URI.create(
              "%s://%s:%d/v1/blocks?from=1".formatted(scheme, host, server.getAddress().getPort()));
      transport.sendExchange(
          new Transport.Exchange(uri, "application/json", null, Duration.ofSeconds(60)), response);
      return response.status.join();
    } finally {
      server.stop(0);
    }
  }
}
