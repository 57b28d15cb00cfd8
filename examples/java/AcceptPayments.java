import org.tarnwell.client.*;
import org.tarnwell.protocol.wallet.*;

/** Usage: AcceptPayments.java NETWORK_FILE ADDRESS AFTER_SEQUENCE. Needs no key. */
void main(String[] args) throws IOException {
  try (NetworkClient client = NetworkClient.openNetwork(Path.of(args[0]))) {
    client.followHistory(Address.parseAddress(args[1]), Long.parseLong(args[2]), entry -> {
      if (entry.type() == EntryType.CREDIT) {
        IO.println("sequence=" + entry.sequence() + " amount=" + entry.amount() + " id=" + entry.id());
      }
    }).join();
  }
}
