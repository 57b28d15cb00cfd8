package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.NetworkOptions;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that acts on the wallet of an existing key file. */
abstract class WalletSubcommand extends BaseCommand {
  @Mixin NetworkOptions network;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "The wallet's key file.")
  Path keyFile;

  @Option(
      names = "--ledger",
      paramLabel = "ID",
      description = "The wallet's ledger. Default: the one in the key file.")
  private @Nullable Integer ledger;

  abstract int runCommand(NetworkClient client, Wallet wallet)
      throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    KeyFile key = Passphrases.readKeyFile(keyFile);
    Integer walletLedger = ledger != null ? ledger : key.ledger();
    if (walletLedger == null) {
      throw new CommandException(keyFile + " names no ledger. Add --ledger ID.");
    }
    try (NetworkClient client = network.openClient()) {
      return runCommand(client, client.getWallet(walletLedger, key.seed().getArray()));
    }
  }

  final RequestSender createSender(NetworkClient client, Wallet wallet) {
    return new RequestSender(client, wallet, keyFile, network.getTimeout(), this::printDiagnostic);
  }
}
