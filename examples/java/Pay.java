import org.tarnwell.client.*;
import org.tarnwell.protocol.wallet.Address;

/** Usage: Pay.java NETWORK_FILE KEY_FILE ADDRESS AMOUNT ID. Repeating an ID never pays twice. */
void main(String[] args) throws IOException {
  try (NetworkClient client = NetworkClient.openNetwork(Path.of(args[0]))) {
    Wallet wallet = client.loadWallet(Path.of(args[1]));
    UUID id = UUID.fromString(args[4]);
    IO.println(wallet.sendPayment(id, Address.parseAddress(args[2]), Long.parseLong(args[3]), "order 17").join().status());
  }
}
