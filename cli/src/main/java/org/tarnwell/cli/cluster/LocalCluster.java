package org.tarnwell.cli.cluster;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.peer.PeerTransport;
import org.tarnwell.server.runtime.Sockets;

/**
 * The processes of a cluster directory. All state is on disk, so any program can open the directory
 * and control processes that another one started. Thread-safe.
 */
public final class LocalCluster {
  public static final String NETWORK_FILE = "network.json";
  public static final String AUDITOR_KEY_FILE = "auditor.key";
  public static final String MANIFEST_FILE = "cluster.json";

  private static final String CHAIN_MAIN_CLASS = "org.tarnwell.cli.ChainMain";
  private static final List<String> WILDCARD_HOSTS = List.of("0.0.0.0", "[::]");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private final Path directory;
  private final ClusterManifest manifest;
  private final NetworkDescriptor network;
  private final boolean isDense;
  private final ManagedProcess chain;
  private final List<ManagedProcess> nodes;

  private LocalCluster(Path directory, ClusterManifest manifest, NetworkDescriptor network) {
    this.directory = directory;
    this.manifest = manifest;
    this.network = network;
    this.isDense = JvmCommand.isDense(manifest.addresses());
    this.chain =
        createProcess(
            "the chain",
            getChainFiles(directory),
            manifest.addresses().getChainUrl(),
            CHAIN_MAIN_CLASS,
            0);
    this.nodes =
        IntStream.range(0, manifest.addresses().nodes().size())
            .mapToObj(this::createNodeProcess)
            .toList();
  }

  public static boolean isCluster(Path directory) {
    return Files.exists(directory.resolve(MANIFEST_FILE));
  }

  /** Opens a directory that {@link ClusterBuilder} filled. */
  public static LocalCluster openCluster(Path directory) throws IOException {
    if (!isCluster(directory)) {
      throw new IOException(
          directory + " holds no cluster. Create one with: tarnwell cluster up --dir " + directory);
    }
    ClusterManifest manifest =
        Json.readValue(ClusterManifest.class, Files.readAllBytes(directory.resolve(MANIFEST_FILE)));
    if (manifest.version() != ClusterManifest.VERSION) {
      throw new IOException(
          "%s has version=%d, expected %d"
              .formatted(
                  directory.resolve(MANIFEST_FILE), manifest.version(), ClusterManifest.VERSION));
    }
    return new LocalCluster(
        directory.toRealPath(),
        manifest,
        Json.readValue(
            NetworkDescriptor.class, Files.readAllBytes(directory.resolve(NETWORK_FILE))));
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getNetworkFile() {
    return directory.resolve(NETWORK_FILE);
  }

  public NetworkDescriptor getNetwork() {
    return network;
  }

  public ManagedProcess getChain() {
    return chain;
  }

  public ManagedProcess getNode(int index) {
    return nodes.get(index);
  }

  public List<ManagedProcess> getNodes() {
    return nodes;
  }

  /** Returns the chain, then the nodes. */
  public List<ManagedProcess> listProcesses() {
    return Stream.concat(Stream.of(chain), nodes.stream()).toList();
  }

  /** Starts every process that is down, and waits until all are ready. */
  public void startAll(Duration timeout) throws IOException, InterruptedException {
    runForEach(listProcesses(), ManagedProcess::startProcess);
    waitUntilReady(listProcesses(), timeout);
  }

  /** Waits until every ledger answers a linearizable read, which takes a newly saved update. */
  public void waitUntilServing(Duration timeout) throws IOException {
    try (NetworkClient client =
        new NetworkClient(network, ClientOptions.DEFAULTS.withTimeout(timeout))) {
      CompletableFuture<?> serving =
          CompletableFuture.allOf(
              ChainQueries.listRoutes(client.getChain()).stream()
                  .map(ChainQueries::getCurrentEpoch)
                  // A ledger that joined later has its node elsewhere.
                  .filter(epoch -> epoch.operator() < nodes.size())
                  .map(epoch -> ChainQueries.probeLedger(client, epoch.ledger()))
                  .toArray(CompletableFuture<?>[]::new));
      while (!serving.isDone()) {
        for (ManagedProcess process : listProcesses()) {
          process.requireRunning();
        }
        serving
            .copy()
            .completeOnTimeout(null, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
            .join();
      }
      serving.join();
      waitForHealthReports(client, timeout);
    } catch (CompletionException failure) {
      throw new IOException(
          "a ledger does not serve: %s. The logs are %s/operators/*/process.log"
              .formatted(Errors.describeError(failure), directory),
          failure);
    }
  }

  /** The chain polls the nodes, so its view of a ledger that has just started lags. */
  private void waitForHealthReports(NetworkClient client, Duration timeout) throws IOException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (client.listLedgers().join().stream()
        .anyMatch(
            ledger -> ledger.operator() < nodes.size() && ledger.health() == Health.STALLED)) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new IOException(
            "the chain reports a stalled ledger. See: tarnwell cluster status --dir " + directory);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Stops every process and keeps the data. */
  public void stopAll() throws IOException, InterruptedException {
    runForEach(listProcesses(), ManagedProcess::stopProcess);
  }

  public void killAll() throws IOException, InterruptedException {
    runForEach(listProcesses(), ManagedProcess::killProcess);
  }

  /** Kills every process and deletes the directory. */
  public void destroyCluster() throws IOException, InterruptedException {
    killAll();
    FileTrees.deleteTree(directory);
  }

  /** Waits until each process reports readiness, and fails as soon as any of them exits. */
  public static void waitUntilReady(List<ManagedProcess> processes, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    try (HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build()) {
      for (ManagedProcess process : processes) {
        for (String problem = probeReadiness(client, process);
            problem != null;
            problem = probeReadiness(client, process)) {
          for (ManagedProcess other : processes) {
            other.requireRunning();
          }
          if (System.nanoTime() - deadlineNs > 0) {
            throw new IOException(
                "%s is not ready after %d s (%s). %s"
                    .formatted(
                        process.getName(), timeout.toSeconds(), problem, process.describeLog()));
          }
          Thread.sleep(POLL_INTERVAL);
        }
      }
    }
  }

  static ProcessFiles getChainFiles(Path directory) {
    return new ProcessFiles(directory.resolve("chain"));
  }

  static ProcessFiles getNodeFiles(Path directory, int index) {
    return new ProcessFiles(directory.resolve("operators").resolve(Integer.toString(index)));
  }

  /** Returns why the process is not ready, or null. */
  private static @Nullable String probeReadiness(HttpClient client, ManagedProcess process)
      throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(process.getUrl() + "/ready"))
            .timeout(PROBE_TIMEOUT)
            .build();
    try {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      // A node's peers may be on machines that start later.
      boolean lacksOnlyPeers = response.body().contains('"' + PeerTransport.ISOLATION_PREFIX);
      return response.statusCode() == 200 || lacksOnlyPeers ? null : response.body().strip();
    } catch (IOException unreachable) {
      return unreachable.toString();
    }
  }

  private ManagedProcess createNodeProcess(int index) {
    return createProcess(
        "operator " + index,
        getNodeFiles(directory, index),
        findApiUrl(index),
        manifest.launch().nodeMainClass(),
        manifest.hostedWalletCounts().get(index));
  }

  /** An operator may have changed api_listen since the cluster was created. */
  private String findApiUrl(int index) {
    ClusterAddresses.NodeAddresses created = manifest.addresses().nodes().get(index);
    try {
      InetSocketAddress listener =
          Sockets.parseAddress(
              Json.readValue(
                      NodeConfig.class,
                      Files.readAllBytes(getNodeFiles(directory, index).getConfigFile()))
                  .apiListen());
      String host =
          WILDCARD_HOSTS.contains(listener.getHostString())
              ? Sockets.parseAddress(created.api()).getHostString()
              : listener.getHostString();
      return "http://" + host + ":" + listener.getPort();
    } catch (IOException | MalformedException | IllegalArgumentException _) {
      // The node reports the error when it starts, and the cluster must still be able to stop.
      return created.getApiUrl();
    }
  }

  private ManagedProcess createProcess(
      String name, ProcessFiles files, String url, String mainClass, int walletCount) {
    List<String> flags =
        JvmCommand.createFlags(
            manifest.addresses(), walletCount, manifest.largestLedgerWalletCount());
    List<String> command = new ArrayList<>();
    if (isDense && !mainClass.equals(CHAIN_MAIN_CLASS)) {
      command.addAll(
          JvmCommand.createPriorityPrefix(
              walletCount, Collections.max(manifest.hostedWalletCounts())));
    }
    command.addAll(JvmCommand.createCommand(manifest.launch(), flags, mainClass, files));
    return new ManagedProcess(name, files, url, command);
  }

  /** Runs action on all processes at once. A failure is thrown after every action has ended. */
  private static void runForEach(List<ManagedProcess> processes, ProcessAction action)
      throws IOException, InterruptedException {
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (ManagedProcess process : processes) {
      tasks.add(
          () -> {
            action.runAction(process);
            return true;
          });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> future : executor.invokeAll(tasks)) {
        future.get();
      }
    } catch (ExecutionException exception) {
      throw new IOException(
          Objects.requireNonNullElse(exception.getCause(), exception).getMessage(), exception);
    }
  }

  private interface ProcessAction {
    void runAction(ManagedProcess process) throws IOException, InterruptedException;
  }
}
