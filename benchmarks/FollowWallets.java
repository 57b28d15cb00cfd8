import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.tarnwell.client.*;
import org.tarnwell.protocol.wallet.*;

/** The two processes of benchmarks/follow-wallets. Usage: open|follow NETWORK PAYER_KEY VIEW_KEY COUNT */
void main(String[] args) throws Exception {
  try (NetworkClient client = NetworkClient.openNetwork(Path.of(args[1]))) {
    Wallet viewer = client.loadWallet(Path.of(args[3]));
    int walletCount = Integer.parseInt(args[4]);
    if (args[0].equals("open")) {
      openWallets(client, viewer, walletCount);
    } else {
      followWallets(client, client.loadWallet(Path.of(args[2])), viewer, walletCount);
    }
  }
}

void openWallets(NetworkClient client, Wallet viewer, int walletCount) throws Exception {
  var recoveryKey = KeyFile.generateKey(0).getPublicKey();
  var openedCount = new AtomicInteger();
  var permits = new Semaphore(2000);
  long startNs = System.nanoTime();
  for (int index = 0; index < walletCount; index++) {
    permits.acquire();
    Wallet wallet = client.getWallet(0, KeyFiles.generateSeed());
    wallet
        .openWallet(recoveryKey)
        .thenApply(result -> requireCompleted(result))
        .thenCompose(_ -> wallet.addNewViewKey(viewer.getSigner().getPublicKey()))
        .thenApply(result -> requireCompleted(result))
        .thenRun(openedCount::incrementAndGet)
        .whenComplete((_, _) -> permits.release());
  }
  permits.acquire(2000);
  IO.println("opened=%d open_ms=%d".formatted(openedCount.get(), getElapsedMs(startNs)));
  if (openedCount.get() != walletCount) {
    throw new IllegalStateException("expected " + walletCount + " wallets");
  }
}

void followWallets(NetworkClient client, Wallet payer, Wallet viewer, int walletCount)
    throws Exception {
  timePayments("warm_up", payer, viewer.getAddress(), null);
  timePayments("before", payer, viewer.getAddress(), null);
  var events = new Semaphore(0);
  long startNs = System.nanoTime();
  client.followFeed(viewer.getSigner(), FeedCursor.createStart(0), _ -> events.release());
  timePayments("catching_up", payer, viewer.getAddress(), null);
  // The view key's own wallet has its addition, and the 60 credits so far.
  events.acquire(walletCount + 61);
  IO.println("events=%d caught_up_within_ms=%d".formatted(walletCount + 61, getElapsedMs(startNs)));
  timePayments("following", payer, viewer.getAddress(), events);
  IO.println("connections=" + countConnections() + ", with those of the payments and the chain");
  Files.readAllLines(Path.of("/proc/self/status")).stream()
      .filter(line -> line.startsWith("VmHWM"))
      .forEach(IO::println);
}

/** With events, the time includes the arrival of the credit's event. */
void timePayments(String phase, Wallet payer, Address recipient, Semaphore events)
    throws Exception {
  long[] latenciesMs = new long[20];
  for (int index = 0; index < latenciesMs.length; index++) {
    long startNs = System.nanoTime();
    requireCompleted(payer.sendPayment(recipient, 1, "").join());
    if (events != null) {
      events.acquire();
    }
    latenciesMs[index] = getElapsedMs(startNs);
  }
  Arrays.sort(latenciesMs);
  IO.println("%s: p50_ms=%d max_ms=%d".formatted(phase, latenciesMs[10], latenciesMs[19]));
}

long countConnections() throws IOException {
  Set<String> links = new HashSet<>();
  try (var descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
    for (Path descriptor : descriptors) {
      links.add(Files.readSymbolicLink(descriptor).toString());
    }
  }
  return Stream.concat(
          Files.readAllLines(Path.of("/proc/net/tcp")).stream(),
          Files.readAllLines(Path.of("/proc/net/tcp6")).stream())
      .filter(row -> links.contains("socket:[" + row.strip().split(" +")[9] + "]"))
      .count();
}

RequestResult requireCompleted(RequestResult result) {
  if (result.status() != RequestResult.Status.COMPLETED) {
    throw new IllegalStateException("expected COMPLETED, actual " + result);
  }
  return result;
}

long getElapsedMs(long startNs) {
  return (System.nanoTime() - startNs) / 1_000_000;
}
