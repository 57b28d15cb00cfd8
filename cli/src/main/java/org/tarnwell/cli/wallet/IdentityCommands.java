package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.NetworkOptions;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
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
      description =
          "Create a key file and a recovery key, and open their wallet. An existing file is never overwritten.")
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

    @Mixin private RecoveryKeyOption recoveryKey;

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
        if (Files.exists(keyFile)) {
          throw new FileAlreadyExistsException(keyFile.toString());
        }
        Path recoveryFile = recoveryKey.getFile(keyFile);
        KeyFile key =
            KeyFiles.createWalletFiles(
                keyFile, recoveryFile, ledger, Passphrases.choosePassphrase(keyFile));
        Wallet wallet = client.loadWallet(keyFile, key);
        openWallet(wallet, keyFile, recoveryKey);
        printDiagnostic(
            "Move %s to offline storage. It takes the wallet back if %s is lost or stolen."
                .formatted(recoveryFile, keyFile));
        return printResult(new Identity(wallet.getAddress()), wallet.getAddress().toString());
      }
    }
  }

  @Command(
      name = "open",
      description =
          "Open the wallet of an existing key file and name its recovery key, if that is not done yet.")
  static final class OpenCommand extends WalletSubcommand {
    @Mixin private RecoveryKeyOption recoveryKey;

    @Override
    int runCommand(NetworkClient client, Wallet wallet) throws IOException {
      openWallet(wallet, key.getFile(), recoveryKey);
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

  private static void openWallet(Wallet wallet, Path keyFile, RecoveryKeyOption recoveryOption)
      throws IOException {
    PublicKey recoveryKey = recoveryOption.findPublicKey(keyFile, wallet.getAddress());
    RequestResult result =
        (recoveryKey == null ? wallet.openWallet() : wallet.openWallet(recoveryKey)).join();
    if (recoveryKey != null && result.getReason() == Reason.NOT_PERMITTED) {
      throw new CommandException(
          "the wallet is open, but its recovery key is not %s. Compare your files with: tarnwell wallet keys"
              .formatted(recoveryOption.getFile(keyFile)));
    }
    if (result.status() == RequestResult.Status.COMPLETED
        || result.getReason() == Reason.ALREADY_OPEN) {
      return;
    }
    String cause =
        result.getReason() == null
            ? result.detail()
            : RequestReport.createReport(result).explainFailure();
    throw new CommandException(
        "the wallet is not ready (%s). Its key is saved; retry with: tarnwell wallet open --network FILE --key %s%s"
            .formatted(
                cause,
                keyFile,
                recoveryKey == null ? "" : " --recovery-key " + recoveryOption.getFile(keyFile)));
  }
}
