import org.tarnwell.client.*;
import org.tarnwell.protocol.wallet.Address;

final int PAYMENT_COUNT = 101;

/**
 * Times a process's first payment, and the median of the following ones. Usage:
 * SequentialPayments.java NETWORK_FILE KEY_FILE ADDRESS
 */
void main(String[] args) throws Exception {
  long startNs = System.nanoTime();
  try (NetworkClient client = NetworkClient.openNetwork(Path.of(args[0]))) {
    Wallet wallet = client.loadWallet(Path.of(args[1]));
    Address recipient = Address.parseAddress(args[2]);
    timePayment(wallet, recipient);
    IO.println("first_ms=%.0f".formatted((System.nanoTime() - startNs) / 1e6));
    double[] latenciesMs =
        DoubleStream.generate(() -> timePayment(wallet, recipient)).limit(PAYMENT_COUNT).toArray();
    Arrays.sort(latenciesMs);
    IO.println("sequential median_ms=%.1f".formatted(latenciesMs[PAYMENT_COUNT / 2]));
  }
}

double timePayment(Wallet wallet, Address recipient) {
  long startNs = System.nanoTime();
  RequestResult.Status status = wallet.sendPayment(recipient, 1, "").join().status();
  if (status != RequestResult.Status.COMPLETED) {
    throw new IllegalStateException("status=" + status + "; expected COMPLETED");
  }
  return (System.nanoTime() - startNs) / 1e6;
}
