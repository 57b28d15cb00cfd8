import org.tarnwell.client.*;
import org.tarnwell.protocol.wallet.Address;

final int OPEN_PAYMENT_COUNT = 256;
final int ROUND_COUNT = 4;
final long ROUND_SECONDS = 4;

/**
 * Compares a backend's payments per second under ids that it chooses and ids that the SDK chooses.
 * The first round warms up. Usage: ChosenIds.java NETWORK_FILE KEY_FILE ADDRESS
 */
void main(String[] args) throws Exception {
  try (NetworkClient client = NetworkClient.openNetwork(Path.of(args[0]))) {
    Wallet wallet = client.loadWallet(Path.of(args[1]));
    Address recipient = Address.parseAddress(args[2]);
    for (int round = 0; round < ROUND_COUNT; round++) {
      long sdkRate = measureRate(() -> wallet.sendPayment(recipient, 1, ""));
      long chosenRate =
          measureRate(() -> wallet.sendPayment(RequestIds.createId(), recipient, 1, ""));
      IO.println("round=%d sdk_per_s=%d chosen_per_s=%d".formatted(round, sdkRate, chosenRate));
    }
  }
}

long measureRate(Supplier<CompletableFuture<RequestResult>> sendPayment) throws Exception {
  long startNs = System.nanoTime();
  Callable<Long> sendPayments =
      () -> {
        long count = 0;
        for (; System.nanoTime() - startNs < TimeUnit.SECONDS.toNanos(ROUND_SECONDS); count++) {
          RequestResult result = sendPayment.get().join();
          if (result.status() != RequestResult.Status.COMPLETED) {
            throw new IllegalStateException("status=" + result.status() + "; expected COMPLETED");
          }
        }
        return count;
      };
  long paymentCount = 0;
  try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
    for (Future<Long> count :
        threads.invokeAll(Collections.nCopies(OPEN_PAYMENT_COUNT, sendPayments))) {
      paymentCount += count.get();
    }
  }
  return paymentCount * TimeUnit.SECONDS.toNanos(1) / (System.nanoTime() - startNs);
}
