package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.NetworkOptions;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that create a wallet and show its identity. */
final class IdentityCommands {
  private IdentityCommands() {}

  /** A wallet's address, and its public key, which also names a chain account. */
  record Identity(Address address, int ledger, PublicKey publicKey) {
    Identity(Address address) {
      this(address, address.ledger(), address.key());
    }
  }

  @Command(
      name = "create",
      description = "Create a key file and open its wallet. An existing file is never overwritten.")
  static final class CreateCommand extends BaseCommand {
    @Mixin private NetworkOptions network;

    @Option(
        names = "--key",
        required = true,
        paramLabel = "FILE",
        description = "The new key file.")
    private Path keyFile;

    @Option(
        names = "--ledger",
        required = true,
        paramLabel = "ID",
        description = "The ledger that holds the wallet.")
    private int ledger;

    @Override
    public Integer call() throws IOException {
      try (NetworkClient client = network.openClient()) {
        int ledgerCount = client.getChain().getSummary().join().ledgerCount();
        if (ledger < 0 || ledger >= ledgerCount) {
          throw new CommandException(
              "ledger=%d does not exist. Choose one within 0..%d."
                  .formatted(ledger, ledgerCount - 1));
        }
        // Stores every route, so that the wallet can pay any ledger while the chain is down.
        client.prefetchRoutes().join();
        KeyFile key = KeyFile.generateKey(ledger);
        Passphrases.writeKeyFile(keyFile, key);
        Wallet wallet = client.loadWallet(keyFile, key);
        openWallet(wallet, keyFile);
        return printResult(new Identity(wallet.getAddress()), wallet.getAddress().toString());
      }
    }
  }

  @Command(
      name = "open",
      description = "Open the wallet of an existing key file, if it is not open yet.")
  static final class OpenCommand extends WalletSubcommand {
    @Override
    int runCommand(NetworkClient client, Wallet wallet) {
      openWallet(wallet, key.getFile());
      return printResult(new Identity(wallet.getAddress()), wallet.getAddress().toString());
    }
  }

  @Command(name = "address", description = "Print the wallet's address. Contacts nobody.")
  static final class AddressCommand extends BaseCommand {
    /** Scripts pass these to every wallet command. */
    @Option(
        names = {"--network", "--timeout"},
        hidden = true)
    @SuppressWarnings("UnusedVariable")
    private List<String> unusedOptions;

    @Mixin private KeyOptions key;

    @Override
    public Integer call() throws IOException {
      Address address = key.readAddress();
      return printResult(new Identity(address), address.toString());
    }
  }

  private static void openWallet(Wallet wallet, Path keyFile) {
    RequestResult result = wallet.openWallet().join();
    if (result.status() == RequestResult.Status.COMPLETED
        || result.getReason() == Reason.ALREADY_OPEN) {
      return;
    }
    String cause =
        result.getReason() == null
            ? result.detail()
            : RequestReport.createReport(result).explainFailure();
    throw new CommandException(
        "the wallet is not open (%s). Its key is saved; retry with: tarnwell wallet open --network FILE --key %s"
            .formatted(cause, keyFile));
  }
}
