import org.tarnwell.client.*;
import org.tarnwell.protocol.wallet.*;

/** Usage: AcceptPayments.java NETWORK_FILE KEY_FILE AFTER_SEQUENCE. A view key will do. */
void main(String[] args) throws IOException {
  try (NetworkClient client = NetworkClient.openNetwork(Path.of(args[0]))) {
    client.loadWallet(Path.of(args[1])).followHistory(Long.parseLong(args[2]), entry -> {
      if (entry.type() == EntryType.CREDIT) {
        IO.println("sequence=" + entry.sequence() + " amount=" + entry.amount() + " id=" + entry.id());
      }
    }).join();
  }
}
