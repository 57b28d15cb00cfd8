package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.AmountOption;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that send a payment and look one up. */
final class PaymentCommands {
  private PaymentCommands() {}

  @Command(
      name = "pay",
      description = "Pay a wallet on any ledger, and verify both the debit and the credit.")
  static final class PayCommand extends WalletSubcommand {
    @Option(names = "--to", required = true, paramLabel = "ADDRESS", description = "The recipient.")
    private Address recipient;

    @Mixin private AmountOption amount;

    @Option(
        names = "--id",
        paramLabel = "ID",
        description = "A UUID. Repeating the command with it never pays twice. Default: random.")
    private @Nullable UUID id;

    @Option(
        names = "--memo",
        paramLabel = "TEXT",
        defaultValue = "",
        description = "Up to 128 bytes of UTF-8. Ledgers are public, so anyone can read it.")
    private String memo;

    @Mixin private ReceiptOption receipt;

    @Override
    int runCommand(NetworkClient client, Wallet wallet) throws IOException {
      // The JVM substitutes U+FFFD for bytes that the locale cannot decode, and a memo is
      // permanent.
      if (memo.contains("\uFFFD")) {
        throw new CommandException(
            "--memo is not valid in the locale's encoding. Set LC_ALL=C.UTF-8 and pass UTF-8.");
      }
      receipt.checkPath();
      RequestSender sender = createSender(client, wallet);
      long fee = client.getRoute(wallet.getAddress().ledger()).join().ledger().fee();
      RequestResult result =
          sender.sendAction(id, new Action.Transfer(recipient, amount.getAmount(), fee, memo));
      receipt.saveReceipt(result);
      return printRequestResult(result);
    }
  }

  @Command(name = "status", description = "Look up a payment by its id. Sends no request.")
  static final class StatusCommand extends WalletSubcommand {
    @Option(names = "--id", required = true, paramLabel = "ID", description = "The payment's UUID.")
    private UUID id;

    @Mixin private ReceiptOption receipt;

    @Override
    int runCommand(NetworkClient client, Wallet wallet) throws IOException {
      receipt.checkPath();
      RequestResult result = createSender(client, wallet).getStatus(id);
      receipt.saveReceipt(result);
      return printRequestResult(result);
    }
  }
}
