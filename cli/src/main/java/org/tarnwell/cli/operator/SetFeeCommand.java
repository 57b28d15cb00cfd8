package org.tarnwell.cli.operator;

import java.io.IOException;
import java.util.UUID;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.IdOption;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.JsonNumber;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "set-fee",
    description =
        "Change the ledger's fee: a decrease with the next block, and an increase after 31 days.")
final class SetFeeCommand extends NetworkSubcommand {
  @Option(
      names = "--fee",
      required = true,
      paramLabel = "N",
      converter = Arguments.Amount.class,
      description = "The fee per payment. The current fee cancels an announced increase.")
  private long fee;

  @Mixin private AccountKeyOption accountKey;
  @Mixin private LedgerOption ledgerOption;
  @Mixin private IdOption id;

  record Announced(
      UUID id, RequestResult.Status status, int ledger, long fee, JsonNumber chainHeight) {}

  @Override
  int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
      throws IOException {
    Signer account = accountKey.loadSigner(operator, client, signer);
    int ledger = ledgerOption.selectLedger(client, signer);
    return printOrderResult(
        id.getId(),
        client
            .getChain()
            .sendOrder(id.getId(), account, new AccountOrder.SetFee(ledger, fee), timeout),
        chainHeight ->
            printResult(
                new Announced(
                    id.getId(),
                    RequestResult.Status.COMPLETED,
                    ledger,
                    fee,
                    new JsonNumber(chainHeight)),
                "Block %d announced fee=%d for ledger %d. See when it applies with: tarnwell ledgers list"
                    .formatted(chainHeight, fee, ledger)));
  }
}
