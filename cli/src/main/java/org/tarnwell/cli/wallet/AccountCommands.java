package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.AccountOption;
import org.tarnwell.cli.common.AmountOption;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.IdOption;
import org.tarnwell.cli.common.NetworkOptions;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RawAccounts;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Action;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that move value between a wallet and a chain account. */
final class AccountCommands {
  private AccountCommands() {}

  @Command(
      name = "account",
      description = "Print the chain account of the wallet's key, and its balance.")
  static final class AccountCommand extends BaseCommand {
    @Mixin private NetworkOptions network;

    @Option(
        names = "--key",
        required = true,
        paramLabel = "FILE",
        description = "A wallet's or an operator's key file.")
    private Path keyFile;

    record Account(String account, PublicKey publicKey, long balance, JsonNumber nonce) {}

    @Override
    public Integer call() throws IOException {
      try (NetworkClient client = network.openClient()) {
        ChainFact.Account account =
            client.getChain().getAccount(KeyFiles.readPublicPart(keyFile).publicKey()).join();
        String address = new AccountAddress(account.key()).toString();
        return printResult(
            new Account(address, account.key(), account.balance(), new JsonNumber(account.nonce())),
            "account  %s\nbalance  %d\nnonce    %d"
                .formatted(address, account.balance(), account.nonce()));
      }
    }
  }

  @Command(
      name = "deposit",
      description = "Move value from a chain account into the wallet. Takes about one block.")
  static final class DepositCommand extends WalletSubcommand {
    @Mixin private AmountOption amount;

    @Option(
        names = "--account-key",
        paramLabel = "FILE",
        description = "The key file of the paying account. Default: the wallet's own.")
    private @Nullable Path accountKeyFile;

    @Mixin private IdOption id;

    record Deposit(UUID id, RequestResult.Status status, long amount, long balance) {}

    @Override
    int runCommand(NetworkClient client, Wallet wallet) throws IOException {
      Signer account =
          accountKeyFile == null
              ? wallet.getSigner()
              : Passphrases.readKeyFile(accountKeyFile)
                  .createSigner(client.getNetwork().networkId());
      return printOrderResult(
          id.getId(),
          id.isChosen()
              ? wallet.depositFunds(id.getId(), account, amount.getAmount())
              : wallet.depositWithNewId(id.getId(), account, amount.getAmount()),
          entry ->
              printResult(
                  new Deposit(
                      id.getId(), RequestResult.Status.COMPLETED, entry.amount(), entry.balance()),
                  "Deposited %d, for a balance of %d.".formatted(entry.amount(), entry.balance())));
    }
  }

  @Command(
      name = "withdraw",
      description = "Move value from the wallet to a chain account. Takes about one block.")
  static final class WithdrawCommand extends WalletSubcommand {
    @Mixin private AmountOption amount;

    @ArgGroup(heading = "The receiving account. Default: that of the wallet's own key.%n")
    private @Nullable AccountOption account;

    @Mixin private IdOption id;

    @Override
    int runCommand(NetworkClient client, Wallet wallet) {
      if (account == null && id.isChosen()) {
        return printRequestResult(
            waitForRequest(id.getId(), wallet.withdrawFunds(id.getId(), amount.getAmount())));
      }
      PublicKey ownKey = wallet.getSigner().getPublicKey();
      PublicKey recipient = account == null ? ownKey : account.getKey();
      Action withdrawal =
          new Action.Withdraw(Ed25519.requireValidKey(recipient), amount.getAmount());
      CompletableFuture<PublicKey> check =
          account != null && account.isRaw()
              ? RawAccounts.checkAccount(
                  client, wallet, id.isChosen() ? id.getId() : null, recipient)
              : CompletableFuture.completedFuture(recipient);
      return reportTimeoutAsUnknown(
          id.getId(),
          () ->
              printRequestResult(
                  waitForRequest(
                      id.getId(),
                      check.thenCompose(
                          _ ->
                              id.isChosen()
                                  ? wallet.submitOnce(id.getId(), withdrawal)
                                  : wallet.submitAction(id.getId(), withdrawal)))));
    }
  }
}
