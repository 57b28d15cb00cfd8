package org.tarnwell.cli.operator;

import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.AmountOption;
import org.tarnwell.cli.common.Subcommands;
import org.tarnwell.cli.wallet.RequestSender;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.protocol.wallet.Action;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "liquidity", description = "Add to or release a ledger's headroom.")
@Subcommands({LiquidityCommand.AddCommand.class, LiquidityCommand.ReleaseCommand.class})
final class LiquidityCommand {
  @Command(
      name = "add",
      description = "Move funds from the operator's chain account into the ledger's vault.")
  static final class AddCommand extends NetworkSubcommand {
    @Mixin private LedgerOption ledgerOption;
    @Mixin private AmountOption amount;

    record Added(int ledger, long amount, JsonNumber chainHeight) {}

    @Override
    int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer) {
      int ledger = ledgerOption.selectOperatedLedger(client, signer);
      long chainHeight =
          client
              .getChain()
              .sendOrder(signer, new AccountOrder.AddLiquidity(ledger, amount.getAmount()), timeout)
              .join();
      return printResult(
          new Added(ledger, amount.getAmount(), new JsonNumber(chainHeight)),
          "Block %d added %d to the vault of ledger %d."
              .formatted(chainHeight, amount.getAmount(), ledger));
    }
  }

  @Command(
      name = "release",
      description =
          "Repay liquidity that the operator posted into its wallet on the ledger, also after a takeover.")
  static final class ReleaseCommand extends NetworkSubcommand {
    @Mixin private LedgerOption ledgerOption;
    @Mixin private AmountOption amount;

    @Option(
        names = "--id",
        paramLabel = "ID",
        description =
            "A UUID. Repeating the command with it never releases twice. Default: random.")
    private @Nullable UUID id;

    @Override
    int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
        throws IOException {
      Wallet wallet = client.getWallet(ledgerOption.selectLedger(client, signer), signer);
      return printRequestResult(
          new RequestSender(client, wallet, operator.getKeyFile(), timeout, this::printDiagnostic)
              .sendAction(id, new Action.ReleaseLiquidity(amount.getAmount())));
    }
  }
}
