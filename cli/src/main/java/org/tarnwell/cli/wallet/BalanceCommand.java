package org.tarnwell.cli.wallet;

import org.tarnwell.client.GrantsView;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Command;

@Command(
    name = "balance",
    description =
        "Print the current balance and what is available, verified against the quorum's certificate.")
final class BalanceCommand extends ReadSubcommand {
  record Balance(Address address, long balance, long available, JsonNumber sequence, int epoch) {}

  @Override
  int runCommand(NetworkClient client, Wallet wallet) {
    GrantsView view = wallet.getGrants().readGrants().join();
    if (!isJson() && view.getAvailable() < view.getBalance()) {
      printDiagnostic(
          "%d is available, and holds reserve %d."
              .formatted(view.getAvailable(), view.getBalance() - view.getAvailable()));
    }
    return printResult(
        new Balance(
            wallet.getAddress(),
            view.getBalance(),
            view.getAvailable(),
            new JsonNumber(view.state().sequence()),
            view.header().epoch()),
        Long.toString(view.getBalance()));
  }
}
