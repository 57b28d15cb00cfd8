package org.tarnwell.cli.operator;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.cli.operator.OperatorDirectory.Registration;
import org.tarnwell.client.ChainClient;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.NodeConsent;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.settlement.SeatDraw;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that write the operator's registry row. */
final class RegistryCommands {
  private RegistryCommands() {}

  /** New public addresses. An absent one keeps its value. */
  static final class AddressOptions {
    @Option(
        names = "--peer-address",
        paramLabel = "HOST:PORT",
        converter = Arguments.PeerAddress.class,
        description = "Where other operators reach the node.")
    private @Nullable String peerAddress;

    @Option(
        names = "--api-url",
        paramLabel = "URL",
        converter = Arguments.ApiUrl.class,
        description = "Where wallets reach the node.")
    private @Nullable String apiUrl;

    /** A repeat must not apply its addresses, because that could undo a later change. */
    void requireRegistered(ChainClient chain, Signer signer) {
      OperatorRecord row =
          Objects.requireNonNull(chain.getAccount(signer.getPublicKey()).join().operator());
      if ((peerAddress != null && !peerAddress.equals(row.peerAddress()))
          || (apiUrl != null && !apiUrl.equals(row.apiUrl()))) {
        throw new CommandException(
            "the operator has joined with peer_address=%s and api_url=%s. Change them with operator address, or omit the options. Nothing was changed."
                .formatted(row.peerAddress(), row.apiUrl()));
      }
    }

    /** Makes the chain show the addresses, and returns the registry row. */
    OperatorRecord registerAddresses(
        OperatorDirectory operator,
        NetworkClient client,
        Signer signer,
        Signer account,
        Duration timeout)
        throws IOException {
      ChainClient chain = client.getChain();
      OperatorRecord row = chain.getAccount(signer.getPublicKey()).join().operator();
      Registration current =
          row == null
              ? operator.readRegistration()
              : new Registration(
                  Registration.VERSION, row.peerAddress(), row.apiUrl(), row.account());
      boolean isSeparate = !account.getPublicKey().equals(signer.getPublicKey());
      Registration next =
          new Registration(
              Registration.VERSION,
              Objects.requireNonNullElse(peerAddress, current.peerAddress()),
              Objects.requireNonNullElse(apiUrl, current.apiUrl()),
              isSeparate ? account.getPublicKey() : null);
      // An interrupted command may have left an order queued, which only a later order overrides.
      if (row == null || peerAddress != null || apiUrl != null || !next.equals(current)) {
        chain
            .sendOrder(
                account,
                isSeparate
                    ? new AccountOrder.RegisterNode(
                        signer.getPublicKey(),
                        signer.signRecord(new NodeConsent(account.getPublicKey())),
                        next.peerAddress(),
                        next.apiUrl())
                    : new AccountOrder.RegisterOperator(next.peerAddress(), next.apiUrl()),
                timeout)
            .join();
        operator.writeRegistration(next);
      }
      return Objects.requireNonNull(
          chain.getAccount(signer.getPublicKey()).join().operator(),
          "the chain lacks the registration that it confirmed");
    }
  }

  @Command(
      name = "address",
      description =
          "Change the addresses that the chain publishes. The listeners are in config.json.")
  static final class AddressCommand extends NetworkSubcommand {
    @Mixin private AccountKeyOption accountKey;
    @Mixin private AddressOptions addresses;

    @Override
    int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
        throws IOException {
      OperatorRecord row =
          addresses.registerAddresses(
              operator, client, signer, accountKey.loadSigner(operator, client, signer), timeout);
      return printResult(
          row,
          "Operator %d has peer address %s and API URL %s."
              .formatted(row.id(), row.peerAddress(), row.apiUrl()));
    }
  }

  @Command(
      name = "separate-key",
      description =
          "Give an operator whose node key holds its money an account key, and move the chain account's balance to it. Safe to repeat.")
  static final class SeparateKeyCommand extends NetworkSubcommand {
    @Option(
        names = "--account-key",
        required = true,
        paramLabel = "FILE",
        description = "The account's key file. It is created if it does not exist.")
    private Path accountKeyFile;

    record Separated(String account, long movedAmount) {}

    @Override
    int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
        throws IOException {
      ChainClient chain = client.getChain();
      ChainFact.Account before = chain.getAccount(signer.getPublicKey()).join();
      OperatorRecord row = before.operator();
      if (row == null) {
        throw new CommandException(
            "the operator is not registered. Run operator init in a new directory.");
      }
      if (row.account() != null
          && !(Files.exists(accountKeyFile)
              && KeyFiles.readPublicPart(accountKeyFile).publicKey().equals(row.account()))) {
        throw new CommandException(
            "the operator has account=" + new AccountAddress(row.account()) + " already");
      }
      Signer account = loadOrCreateKey().createSigner(signer.getNetworkId());
      long movedAmount = row.account() == null ? prepareAccount(chain, signer, account) : 0;
      new AddressOptions().registerAddresses(operator, client, signer, account, timeout);
      movedAmount += moveBalance(chain, signer, account.getPublicKey());
      String address = new AccountAddress(account.getPublicKey()).toString();
      return printResult(
          new Separated(address, movedAmount),
          "Moved %d to account %s, which receives the fees from the next epoch on.\nWallets of %s and the liquidity that it posted stay with that key: pay them out with wallet pay and operator liquidity release."
              .formatted(movedAmount, address, operator.getKeyFile()));
    }

    private KeyFile loadOrCreateKey() throws IOException {
      if (Files.exists(accountKeyFile)) {
        return Passphrases.readKeyFile(accountKeyFile);
      }
      KeyFile key = KeyFile.generateKey(null);
      Passphrases.writeKeyFile(accountKeyFile, key);
      return key;
    }

    /**
     * The chain takes orders only from accounts with a balance, and may refuse the registration, so
     * at most 1 moves before it. Returns the moved amount.
     */
    private long prepareAccount(ChainClient chain, Signer node, Signer account) {
      ChainFact.Account target = chain.getAccount(account.getPublicKey()).join();
      OperatorRecord owner = target.operator();
      if (owner != null) {
        throw new CommandException(
            "%s is a key of operator=%d. Give --account-key a new file. Nothing was moved."
                .formatted(accountKeyFile, owner.id()));
      }
      if (target.balance() > 0) {
        return 0;
      }
      chain.sendOrder(node, new AccountOrder.Pay(target.key(), 1), timeout).join();
      return 1;
    }

    private long moveBalance(ChainClient chain, Signer node, PublicKey account) {
      long balance = chain.getAccount(node.getPublicKey()).join().balance();
      try {
        if (balance > 0) {
          chain.sendOrder(node, new AccountOrder.Pay(account, balance), timeout).join();
        }
      } catch (CompletionException failure) {
        // The queued order of an interrupted run may have moved it first.
        if (isEmptyAccount(chain, node.getPublicKey())) {
          return 0;
        }
        throw new CommandException(
            "the account is registered, but balance=%d may not have moved to it (%s). Repeat the command."
                .formatted(balance, Errors.describeError(failure)),
            failure);
      }
      return balance;
    }

    /** Returns false if the chain does not answer. */
    private static boolean isEmptyAccount(ChainClient chain, PublicKey key) {
      return chain
          .getAccount(key)
          .thenApply(account -> account.balance() == 0)
          .exceptionally(_ -> false)
          .join();
    }
  }

  @Command(
      name = "join",
      description =
          "Register, post stake and liquidity for a new ledger, and wait until it serves. Safe to repeat.")
  static final class JoinCommand extends NetworkSubcommand {
    @Option(
        names = "--liquidity",
        required = true,
        paramLabel = "N",
        converter = Arguments.Amount.class,
        description = "Funds to lock in the vault as headroom.")
    private long liquidity;

    @Option(
        names = "--minimum-headroom",
        paramLabel = "N",
        converter = Arguments.Amount.class,
        description = "Headroom that stays while you operate the ledger. Default: 0.")
    private @Nullable Long minimumHeadroom;

    @Option(
        names = "--fee",
        paramLabel = "N",
        converter = Arguments.Amount.class,
        description = "The fee per transfer, until set-fee changes it. Default: 1.")
    private @Nullable Long fee;

    @Option(names = "--quorum-size", paramLabel = "N", description = "3, 5 or 7. Default: 5.")
    private @Nullable Integer quorumSize;

    @Mixin private AccountKeyOption accountKey;
    @Mixin private AddressOptions addresses;

    record Joined(int operator, int ledger, List<Integer> members, Address wallet) {}

    @Override
    int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
        throws IOException, InterruptedException {
      AccountOrder.OpenLedger opening =
          new AccountOrder.OpenLedger(
              Objects.requireNonNullElse(fee, LedgerSpec.DEFAULT_FEE),
              Objects.requireNonNullElse(minimumHeadroom, 0L),
              Objects.requireNonNullElse(quorumSize, 5),
              liquidity);
      if (!SeatDraw.isValidQuorumSize(opening.quorumSize())
          || opening.minimumHeadroom() > liquidity) {
        throw createUsageError(
            "--quorum-size must be 3, 5 or 7, and --minimum-headroom at most --liquidity");
      }
      Signer account = accountKey.loadSigner(operator, client, signer);
      // A ledger whose node is down or reads old blocks is reassigned, and its stake seized.
      AdminClient node = operator.waitForNode();
      // In this order: an opening that applies between the two reads shows as a ledger.
      List<AccountOrder.Instruction> openings =
          listOpenings(client.getChain(), account.getPublicKey());
      List<Integer> ledgers = listOperatedLedgers(client, signer);
      if (ledgers.isEmpty()) {
        requireFunds(client.getChain(), account.getPublicKey());
        printDiagnostic("Waiting until the node has read the chain.");
        OperatorDirectory.waitForChainHeight(
            node, client.getChain().getSummary().join().chainHeight(), timeout);
        printDiagnostic("Registering the operator on the chain.");
        addresses.registerAddresses(operator, client, signer, account, timeout);
        printDiagnostic("Posting the stake and the liquidity.");
        client
            .getChain()
            .sendOrder(createOpeningId(openings.size()), account, opening, timeout)
            .join();
        ledgers = listOperatedLedgers(client, signer);
      } else {
        addresses.requireRegistered(client.getChain(), signer);
        requireSameTerms(client.getChain().getRoute(ledgers.getLast()).join().ledger(), openings);
        printDiagnostic(
            "This operator runs ledgers " + ledgers + " already, so nothing is posted.");
      }
      int ledger = ledgers.getLast();
      requireOperated(client.getChain(), ledger, signer);
      printDiagnostic("Waiting for the quorum of ledger " + ledger + ".");
      EpochRecord epoch =
          ChainQueries.waitForEpoch(
              client.getChain(),
              ledger,
              timeout,
              "every drawn member accepts its seat",
              current -> current.state() == EpochRecord.State.ACTIVE);
      ChainQueries.probeLedger(client, ledger).join();
      requireOperated(client.getChain(), ledger, signer);
      Address wallet = new Address(ledger, epoch.getAccountKey());
      return printResult(
          new Joined(epoch.operator(), ledger, epoch.listMembers(), wallet),
          "Operator %d runs ledger %d with members %s.\nIts wallet is %s"
              .formatted(epoch.operator(), ledger, epoch.listMembers(), wallet));
    }

    /** The current epoch of a vacated ledger names its former operator until a successor starts. */
    private static void requireOperated(ChainClient chain, int ledger, Signer node) {
      ChainFact.Route route = chain.getRoute(ledger).join();
      if (route.ledger().vacancy() != null
          || !ChainQueries.getCurrentEpoch(route).operatorKey().equals(node.getPublicKey())) {
        throw new CommandException(
            "ledger=%d is vacated and passes to another operator. After that, repeat the command to open a new ledger."
                .formatted(ledger));
      }
    }

    /** A repeat posts nothing, so it must fail unless ledger already is as the options say. */
    private void requireSameTerms(LedgerRecord ledger, List<AccountOrder.Instruction> openings) {
      if ((fee != null && fee != ledger.fee())
          || (minimumHeadroom != null && minimumHeadroom != ledger.minimumHeadroom())
          || (quorumSize != null && quorumSize != ledger.quorumSize())) {
        throw new CommandException(
            "the operator already runs ledger=%d, with fee=%d, minimum_headroom=%d and quorum_size=%d, which join cannot change. Nothing was changed."
                .formatted(
                    ledger.id(), ledger.fee(), ledger.minimumHeadroom(), ledger.quorumSize()));
      }
      // A ledger of the genesis, or an inherited one, has no opening order of this account.
      long postedLiquidity =
          !openings.isEmpty() && openings.getLast() instanceof AccountOrder.OpenLedger opening
              ? opening.liquidity()
              : ledger.vault().balance();
      if (liquidity > postedLiquidity) {
        throw new CommandException(
            "the operator already runs ledger=%d, so join cannot post liquidity=%d. Use operator liquidity add. Nothing was changed."
                .formatted(ledger.id(), liquidity));
      }
    }

    /**
     * The ids form a sequence, so that a repeat while an order is queued opens no second ledger.
     */
    private static UUID createOpeningId(int index) {
      return UUID.nameUUIDFromBytes(("open-ledger/" + index).getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the account's applied opening orders, oldest first. */
    private static List<AccountOrder.Instruction> listOpenings(
        ChainClient chain, PublicKey account) {
      List<AccountOrder.Instruction> openings = new ArrayList<>();
      while (true) {
        AccountOrder.Instruction applied =
            chain.getOrderStatus(account, createOpeningId(openings.size())).join().instruction();
        if (applied == null) {
          return openings;
        }
        openings.add(applied);
      }
    }

    private void requireFunds(ChainClient chain, PublicKey key) {
      ChainFact.Summary summary = chain.getSummary().join();
      ChainFact.Account account = chain.getAccount(key).join();
      NetworkParameters parameters = Objects.requireNonNull(summary.parameters());
      long fees =
          parameters.openingFee() + (account.operator() == null ? parameters.registrationFee() : 0);
      if (account.balance() - summary.stakeAmount() - fees < liquidity) {
        throw new CommandException(
            "account=%s has balance=%d, less than stake=%d plus fees=%d plus liquidity=%d. Fund it first."
                .formatted(
                    new AccountAddress(key),
                    account.balance(),
                    summary.stakeAmount(),
                    fees,
                    liquidity));
      }
    }
  }
}
