package org.tarnwell.server;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.WireFormat;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.NodeHealth;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.NodeFactory;
import org.tarnwell.server.admin.AdminEndpoint;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.config.EtcdConfig;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.config.TlsConfig;
import org.tarnwell.server.http.Liveness;
import org.tarnwell.server.journal.BlockJournal;
import org.tarnwell.server.journal.Journals;
import org.tarnwell.server.node.NodeRuntime;
import org.tarnwell.server.runtime.ConfigFiles;
import org.tarnwell.server.testing.LoopThread;
import org.tarnwell.server.testing.Polling;
import org.tarnwell.settlement.Genesis;
import org.tarnwell.settlement.GenesisAccount;
import org.tarnwell.settlement.GenesisLedger;
import org.tarnwell.settlement.GenesisOperator;

/**
 * The files of one chain and one node on loopback. Checks every response against the OpenAPI file.
 */
final class ServerFixture implements AutoCloseable {
  static final Hash NETWORK = Hashing.hashBytes(new byte[] {2});
  static final String TOKEN = "0123456789abcdef0123";
  static final String BINARY = WireFormat.BINARY.getMediaType();
  static final Header HEADER =
      new Header(
          7,
          1,
          1,
          Hash.ZERO,
          1,
          Hash.ZERO,
          Hash.ZERO,
          Hash.ZERO,
          Hash.ZERO,
          new Totals(0, 0, 0, 0, 0, 0, 0),
          0);

  final Path directory;
  final int chainPort = Polling.findFreePort();
  final int apiPort = Polling.findFreePort();
  final int adminPort = Polling.findFreePort();
  final int peerPort = Polling.findFreePort();

  /** The one node answers for operators 0 to 2. Operator 3 has this port. */
  final int lastApiPort = Polling.findFreePort();

  final Signer chainSigner;
  final Signer accountSigner;
  final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<LoopThread> threads = new ArrayList<>();
  volatile StubNode node;
  volatile NodeRuntime runtime;

  ServerFixture(Path directory, int blockIntervalMs) throws IOException {
    this.directory = directory;
    chainSigner =
        KeyFiles.createKeyFile(directory.resolve("chain.key"), null).createSigner(NETWORK);
    accountSigner =
        KeyFiles.createKeyFile(directory.resolve("node.key"), null).createSigner(NETWORK);
    List<GenesisOperator> operators =
        IntStream.range(0, 4)
            .mapToObj(
                id ->
                    new GenesisOperator(
                        new Signer(Ed25519.SCHEME, NETWORK, createOperatorSeed(id)).getPublicKey(),
                        "127.0.0.1:" + peerPort,
                        "http://127.0.0.1:" + (id == 3 ? lastApiPort : apiPort)))
            .toList();
    List<Seat> seats =
        IntStream.range(1, 4)
            .mapToObj(id -> new Seat(id, operators.get(id).key(), NETWORK))
            .toList();
    writeJson(
        "genesis.json",
        new Genesis(
            1,
            NETWORK,
            blockIntervalMs,
            50,
            100,
            operators,
            List.of(new GenesisAccount(accountSigner.getPublicKey(), 1000)),
            List.of(new GenesisLedger(0, seats, 0, 0, UpdateId.createOrigin(0), 0, 10))));
    writeJson(
        "network.json",
        new NetworkDescriptor(
            1,
            NETWORK,
            chainSigner.getPublicKey(),
            "http://127.0.0.1:" + chainPort,
            blockIntervalMs));
    writeJson(
        "chain.json",
        new ChainConfig(1, "genesis.json", "chain.key", "chain-data", "" + chainPort));
    ChainServer.markNewNetwork(directory.resolve("chain-data"));
    Files.writeString(directory.resolve("token"), TOKEN + "\n");
    configureNode(null, null);
  }

  void configureNode(TlsConfig tls, ResourceLimits limits) throws IOException {
    writeJson(
        "node.json",
        new NodeConfig(
            1,
            "network.json",
            "node.key",
            "data",
            "" + peerPort,
            "" + apiPort,
            "" + adminPort,
            "token",
            tls,
            limits,
            null));
  }

  void configureJournal(String journalDirectory, EtcdConfig etcd) throws IOException {
    writeJson(
        "chain.json",
        new ChainConfig(
            1,
            "genesis.json",
            "chain.key",
            "chain-data",
            "" + chainPort,
            null,
            null,
            null,
            null,
            journalDirectory,
            etcd,
            null));
  }

  /** Throws if a chain holds the lock of a file journal. */
  long readJournalHeight() {
    Path configFile = directory.resolve("chain.json");
    try (BlockJournal journal =
        Journals.openJournal(configFile, ConfigFiles.readJson(ChainConfig.class, configFile))) {
      return journal.readTip().height();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  HttpResponse<byte[]> postToChainAdmin(String path) throws Exception {
    AdminEndpoint admin = AdminEndpoint.findEndpoint(directory.resolve("chain-data"));
    HttpResponse<byte[]> response =
        client.send(
            createRequest(
                URI.create(admin.url()).getPort(),
                "POST",
                path,
                new byte[0],
                "authorization",
                "Bearer " + admin.token()),
            HttpResponse.BodyHandlers.ofByteArray());
    OpenApiDocument.checkResponse("chain", response);
    return response;
  }

  /** Returns the status of the response. */
  int skipWait(String query) throws Exception {
    return postToChainAdmin("/admin/v1/skip-wait?" + query).statusCode();
  }

  static byte[] createOperatorSeed(int id) {
    return Hashing.hashBytes(new byte[id]).getArray();
  }

  void writeJson(String name, Record value) throws IOException {
    Files.write(directory.resolve(name), Json.writeValue(value));
  }

  LoopThread startChain() throws Exception {
    LoopThread thread = launchChain();
    Polling.waitUntil("the chain is ready", () -> readPath(chainPort, "/ready").contains(" 200 "));
    return thread;
  }

  LoopThread launchChain() throws Exception {
    threads.add(
        new LoopThread(
            runLoop ->
                ChainServer.serveChain(
                    directory.resolve("chain.json"), runLoop, LoopThread::rethrowFailure)));
    return threads.getLast();
  }

  LoopThread startNode() throws Exception {
    NodeFactory factory =
        (settings, store, host) -> {
          runtime = (NodeRuntime) host;
          node = new StubNode(settings, store, host);
          return node;
        };
    threads.add(
        new LoopThread(
            runLoop ->
                new NodeServer(directory.resolve("node.json"), factory)
                    .serveNode(runLoop, LoopThread::rethrowFailure)));
    return threads.getLast();
  }

  /** Throws the server's failure, if it had one. */
  void stopServer(LoopThread thread) throws Exception {
    threads.remove(thread);
    thread.close();
  }

  /** Leaves the stopped chain as a reboot does. */
  void deleteTipMarker() throws IOException {
    Files.delete(getTipMarkerFile());
  }

  Path getTipMarkerFile() {
    Hash keyHash = Hashing.hashBytes(chainSigner.getPublicKey().getArray());
    return Path.of("/dev/shm/tarnwell-chain-" + Hashing.combineHashes(NETWORK, keyHash));
  }

  /** Lets a mock node answer for the operator that the request names. */
  static void confirmNodeKey(HttpExchange exchange) {
    new QueryStringDecoder(exchange.getRequestURI())
        .parameters()
        .getOrDefault("node_key", List.of())
        .forEach(key -> exchange.getResponseHeaders().add(Liveness.NODE_KEY_HEADER, key));
  }

  /** Answers for any operator, with height and no blocks. */
  static HttpServer startMockNode(int port, long height) throws IOException {
    return startMockNode(port, height, Duration.ZERO);
  }

  static HttpServer startMockNode(int port, long height, Duration delay) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
    byte[] body = Encoding.encodeValue(Liveness.class, new Liveness(height));
    server.createContext(
        "/health",
        exchange -> {
          confirmNodeKey(exchange);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.setExecutor(
        CompletableFuture.delayedExecutor(
            delay.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread));
    server.start();
    return server;
  }

  /**
   * Starts a mock of release 0.3.0, which ignores the query of /health. blocks start at height 1.
   */
  static HttpServer startLegacyNode(int port, int operator, List<SignedBlock> blocks)
      throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
    server.createContext(
        "/",
        exchange -> {
          int height = blocks.size();
          byte[] body =
              switch (exchange.getRequestURI().getPath()) {
                case "/health" -> Encoding.encodeValue(Liveness.class, new Liveness(height));
                case "/v1/status" ->
                    Encoding.encodeValue(
                        NodeHealth.class, new NodeHealth(operator, height, List.of(), List.of()));
                default -> Encoding.encodeValue(BlockPage.class, new BlockPage(height, blocks));
              };
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    return server;
  }

  static String readMetrics(int port) {
    return readPath(port, "/metrics");
  }

  static String readPath(int port, String path) {
    try {
      return sendRaw(port, "GET " + path + " HTTP/1.0\r\n\r\n");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static HttpRequest createRequest(
      int port, String method, String path, byte[] body, String... headers) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .timeout(Duration.ofSeconds(Polling.TIMEOUT_SECONDS))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    return (headers.length == 0 ? builder : builder.headers(headers)).build();
  }

  HttpResponse<byte[]> sendRequest(
      int port, String method, String path, byte[] body, String... headers) throws Exception {
    HttpResponse<byte[]> response =
        client.send(
            createRequest(port, method, path, body, headers),
            HttpResponse.BodyHandlers.ofByteArray());
    OpenApiDocument.checkResponse(port == chainPort ? "chain" : "node", response);
    return response;
  }

  HttpResponse<byte[]> sendGet(int port, String path, String... headers) throws Exception {
    return sendRequest(port, "GET", path, new byte[0], headers);
  }

  static Socket openSocket(int port) throws IOException {
    Socket socket = new Socket("127.0.0.1", port);
    socket.setSoTimeout(Polling.TIMEOUT_SECONDS * 1000);
    return socket;
  }

  /** Returns all that the server sends before it closes the connection. */
  static String sendRaw(int port, String request) throws IOException {
    try (Socket socket = openSocket(port)) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Override
  public void close() throws Exception {
    client.shutdownNow();
    for (LoopThread thread : threads.reversed()) {
      thread.close();
    }
  }
}
