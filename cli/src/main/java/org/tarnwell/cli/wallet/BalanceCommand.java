package org.tarnwell.cli.wallet;

import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.client.WalletView;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Command;

@Command(
    name = "balance",
    description = "Print the current balance, verified against the quorum's certificate.")
final class BalanceCommand extends ReadSubcommand {
  record Balance(Address address, long balance, JsonNumber sequence, int epoch) {}

  @Override
  int runCommand(NetworkClient client, Wallet wallet) {
    WalletView view = wallet.getBalance().join();
    return printResult(
        new Balance(
            wallet.getAddress(),
            view.getBalance(),
            new JsonNumber(view.state().sequence()),
            view.header().epoch()),
        Long.toString(view.getBalance()));
  }
}
