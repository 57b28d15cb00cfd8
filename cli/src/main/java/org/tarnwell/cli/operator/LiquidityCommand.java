package org.tarnwell.cli.operator;

import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.AmountOption;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.cli.common.IdOption;
import org.tarnwell.cli.common.Subcommands;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "liquidity", description = "Add to or release a ledger's headroom.")
@Subcommands({LiquidityCommand.AddCommand.class, LiquidityCommand.ReleaseCommand.class})
final class LiquidityCommand {
  @Command(
      name = "add",
      description =
          "Move funds from the operator's chain account into the ledger's vault, and wait until the ledger has booked them.")
  static final class AddCommand extends NetworkSubcommand {
    @Mixin private AccountKeyOption accountKey;
    @Mixin private LedgerOption ledgerOption;
    @Mixin private AmountOption amount;

    @Mixin private IdOption id;

    record Added(
        UUID id, RequestResult.Status status, int ledger, long amount, JsonNumber chainHeight) {}

    @Override
    int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
        throws IOException {
      // An id applies once per account, and before separate-key the account was the node's key.
      Signer account =
          findAppliedOrder(client, signer) != null
              ? signer
              : accountKey.loadSigner(operator, client, signer);
      // A repeat reports the first outcome, whichever ledger the operator runs now.
      int ledger =
          findAppliedOrder(client, account) instanceof AccountOrder.AddLiquidity applied
              ? ledgerOption.isChosen()
                  ? ledgerOption.selectLedger(client, signer)
                  : applied.ledger()
              : ledgerOption.selectOperatedLedger(client, signer);
      return printOrderResult(
          id.getId(),
          client
              .getChain()
              .sendOrder(
                  id.getId(),
                  account,
                  new AccountOrder.AddLiquidity(ledger, amount.getAmount()),
                  timeout)
              .thenCompose(height -> ChainQueries.waitForBlock(client, ledger, height, timeout)),
          chainHeight ->
              printResult(
                  new Added(
                      id.getId(),
                      RequestResult.Status.COMPLETED,
                      ledger,
                      amount.getAmount(),
                      new JsonNumber(chainHeight)),
                  "Block %d added %d to the vault of ledger %d."
                      .formatted(chainHeight, amount.getAmount(), ledger)));
    }

    private AccountOrder.@Nullable Instruction findAppliedOrder(
        NetworkClient client, Signer account) {
      return id.isChosen()
          ? client
              .getChain()
              .getOrderStatus(account.getPublicKey(), id.getId())
              .join()
              .instruction()
          : null;
    }
  }

  @Command(
      name = "release",
      description =
          "Repay liquidity that the operator posted into its wallet on the ledger, also after a takeover.")
  static final class ReleaseCommand extends NetworkSubcommand {
    @Mixin private AccountKeyOption accountKey;
    @Mixin private LedgerOption ledgerOption;
    @Mixin private AmountOption amount;

    @Mixin private IdOption id;

    @Override
    int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
        throws IOException {
      int ledger =
          id.isChosen()
              ? ledgerOption.selectOnlyLedger(client, signer)
              : ledgerOption.selectLedger(client, signer);
      Wallet wallet =
          selectWallet(client, signer, accountKey.loadWallet(operator, client, signer, ledger));
      RequestResult result;
      try {
        result =
            waitForRequest(
                id.getId(),
                wallet.submitOnce(id.getId(), new Action.ReleaseLiquidity(amount.getAmount())));
      } catch (CompletionException failure) {
        throw accountKey.explainFailure(operator, wallet, failure);
      }
      if (result.getReason() == Reason.NO_HEADROOM) {
        printDiagnostic(
            "A ledger keeps the headroom that its traffic needs, so only the surplus can be released.");
      }
      return printRequestResult(result);
    }

    /** An id applies once per wallet, and before separate-key the wallet was the node key's. */
    private Wallet selectWallet(NetworkClient client, Signer node, Wallet current) {
      Address address = current.getAddress();
      if (!id.isChosen() || address.key().equals(node.getPublicKey())) {
        return current;
      }
      Wallet former = client.getWallet(address.ledger(), node);
      try {
        return client.findOutcome(former.getAddress(), id.getId()).join().isPresent()
            ? former
            : current;
      } catch (CompletionException failure) {
        // After a rotation, only a key that the caller names could have used that wallet.
        if (ChainQueries.hasProblemCode(failure, ProblemCode.UNAUTHORIZED)) {
          return current;
        }
        throw failure;
      }
    }
  }
}
