import org.tarnwell.client.*;
import org.tarnwell.protocol.wallet.Address;

final int WALLET_COUNT = 256;
final int ROUND_COUNT = 4;
final long ROUND_SECONDS = 4;

/**
 * Compares a backend's payments per second under ids that it chooses and ids that the SDK chooses.
 * Each wallet sends one at a time, because the lookups of one wallet share a poll. The first round
 * warms up. Usage: ChosenIds.java NETWORK_FILE KEY_FILE ADDRESS
 */
void main(String[] args) throws Exception {
  try (NetworkClient client = NetworkClient.openNetwork(Path.of(args[0]))) {
    List<Wallet> wallets = createWallets(client, client.loadWallet(Path.of(args[1])));
    Address recipient = Address.parseAddress(args[2]);
    for (int round = 0; round < ROUND_COUNT; round++) {
      long sdkRate = measureRate(wallets, wallet -> wallet.sendPayment(recipient, 1, ""));
      long chosenRate =
          measureRate(
              wallets, wallet -> wallet.sendPayment(RequestIds.createId(), recipient, 1, ""));
      IO.println("round=%d sdk_per_s=%d chosen_per_s=%d".formatted(round, sdkRate, chosenRate));
    }
  }
}

List<Wallet> createWallets(NetworkClient client, Wallet funder) {
  int ledger = funder.getAddress().ledger();
  List<Wallet> wallets =
      Stream.generate(() -> client.getWallet(ledger, KeyFile.generateKey(ledger).seed().getArray()))
          .limit(WALLET_COUNT)
          .toList();
  wallets.stream()
      .map(
          wallet ->
              wallet
                  .openWallet()
                  .thenCompose(_ -> funder.sendPayment(wallet.getAddress(), 100_000, "")))
      .toList()
      .forEach(CompletableFuture::join);
  return wallets;
}

long measureRate(List<Wallet> wallets, Function<Wallet, CompletableFuture<RequestResult>> pay)
    throws Exception {
  long startNs = System.nanoTime();
  long endNs = startNs + TimeUnit.SECONDS.toNanos(ROUND_SECONDS);
  List<Future<Long>> counts = new ArrayList<>();
  try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
    for (Wallet wallet : wallets) {
      counts.add(threads.submit(() -> countPayments(() -> pay.apply(wallet).join(), endNs)));
    }
  }
  long paymentCount = 0;
  for (Future<Long> count : counts) {
    paymentCount += count.get();
  }
  return paymentCount * TimeUnit.SECONDS.toNanos(1) / (System.nanoTime() - startNs);
}

long countPayments(Supplier<RequestResult> pay, long endNs) {
  long count = 0;
  for (; System.nanoTime() - endNs < 0; count++) {
    RequestResult.Status status = pay.get().status();
    if (status != RequestResult.Status.COMPLETED) {
      throw new IllegalStateException("status=" + status + "; expected COMPLETED");
    }
  }
  return count;
}
