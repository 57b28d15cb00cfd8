package org.tarnwell.cli.operator;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.operator.OperatorDirectory.Registration;
import org.tarnwell.client.ChainClient;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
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
        description = "Where other operators reach the node.")
    private @Nullable String peerAddress;

    @Option(names = "--api-url", paramLabel = "URL", description = "Where wallets reach the node.")
    private @Nullable String apiUrl;

    /** Makes the chain show the addresses, and returns the registry row. */
    OperatorRecord registerAddresses(
        OperatorDirectory operator, NetworkClient client, Signer signer, Duration timeout)
        throws IOException {
      ChainClient chain = client.getChain();
      OperatorRecord row = chain.getAccount(signer.getPublicKey()).join().operator();
      Registration current =
          row == null
              ? operator.readRegistration()
              : new Registration(Registration.VERSION, row.peerAddress(), row.apiUrl());
      Registration next =
          new Registration(
              Registration.VERSION,
              Objects.requireNonNullElse(peerAddress, current.peerAddress()),
              Objects.requireNonNullElse(apiUrl, current.apiUrl()));
      if (row == null || !next.equals(current)) {
        chain
            .sendOrder(
                signer,
                new AccountOrder.RegisterOperator(next.peerAddress(), next.apiUrl()),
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
    @Mixin private AddressOptions addresses;

    @Override
    int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
        throws IOException {
      OperatorRecord row = addresses.registerAddresses(operator, client, signer, timeout);
      return printResult(
          row,
          "Operator %d has peer address %s and API URL %s."
              .formatted(row.id(), row.peerAddress(), row.apiUrl()));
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
        description = "Headroom that can never be released. Default: 0.")
    private long minimumHeadroom;

    @Option(
        names = "--fee",
        paramLabel = "N",
        converter = Arguments.Amount.class,
        description = "The fee per transfer, fixed for the ledger's lifetime. Default: 1.")
    private long fee = LedgerSpec.DEFAULT_FEE;

    @Option(names = "--quorum-size", paramLabel = "N", description = "3, 5 or 7. Default: 5.")
    private int quorumSize = 5;

    @Mixin private AddressOptions addresses;

    record Joined(int operator, int ledger, List<Integer> members, Address wallet) {}

    @Override
    int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
        throws IOException, InterruptedException {
      if (!SeatDraw.isValidQuorumSize(quorumSize) || minimumHeadroom > liquidity) {
        throw new CommandException(
            "--quorum-size must be 3, 5 or 7, and --minimum-headroom at most --liquidity");
      }
      // A ledger whose node is down is frozen, and its stake seized, within a few blocks.
      operator.waitForNode();
      List<Integer> ledgers = listOperatedLedgers(client, signer);
      if (ledgers.isEmpty()) {
        requireFunds(client.getChain(), signer.getPublicKey());
        printDiagnostic("Registering the operator on the chain.");
        addresses.registerAddresses(operator, client, signer, timeout);
        printDiagnostic("Posting the stake and the liquidity.");
        client
            .getChain()
            .sendOrder(
                signer,
                new AccountOrder.OpenLedger(fee, minimumHeadroom, quorumSize, liquidity),
                timeout)
            .join();
        ledgers = listOperatedLedgers(client, signer);
      } else {
        printDiagnostic(
            "This operator runs ledgers " + ledgers + " already, so nothing is posted.");
      }
      int ledger = ledgers.getLast();
      printDiagnostic("Waiting for the quorum of ledger " + ledger + ".");
      EpochRecord epoch =
          ChainQueries.waitForEpoch(
              client.getChain(),
              ledger,
              timeout,
              "every drawn member accepts its seat",
              current -> current.state() == EpochRecord.State.ACTIVE);
      Address wallet = new Address(ledger, signer.getPublicKey());
      client.getWallet(ledger, signer).getBalance().join();
      return printResult(
          new Joined(epoch.operator(), ledger, epoch.listMembers(), wallet),
          "Operator %d runs ledger %d with members %s.\nIts wallet is %s"
              .formatted(epoch.operator(), ledger, epoch.listMembers(), wallet));
    }

    private void requireFunds(ChainClient chain, PublicKey key) {
      long stakeAmount = chain.getSummary().join().stakeAmount();
      long balance = chain.getAccount(key).join().balance();
      if (balance - stakeAmount < liquidity) {
        throw new CommandException(
            "account=%s has balance=%d, less than stake=%d plus liquidity=%d. Fund it first."
                .formatted(key, balance, stakeAmount, liquidity));
      }
    }
  }
}
