package org.tarnwell.cli.genesis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.tarnwell.cli.cluster.CapacitySpec;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.cli.cluster.ProtocolOptions;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.BlockedPorts;
import org.tarnwell.cli.common.CapacityPolicyOptions;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.cli.common.UsageException;
import org.tarnwell.protocol.chain.CapacityPolicy;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tarnwell genesis}. It contacts nobody. */
@Command(
    name = "genesis",
    description =
        "Write the keys, TLS certificates and configuration of a new network on named hosts.")
public final class GenesisCommand extends BaseCommand {
  private static final int MAX_PORT = 65_535;
  private static final int DEFAULT_CHAIN_PORT = 7443;
  private static final int DEFAULT_PEER_PORT = 7400;
  private static final int DEFAULT_ETCD_PORT = 2379;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty directory.")
  private Path directory;

  @Option(
      names = "--chain-host",
      required = true,
      paramLabel = "HOST[:PORT]",
      description = "The chain's host. Default port: " + DEFAULT_CHAIN_PORT + ".")
  private String chainHost;

  @Option(
      names = "--operator-hosts",
      required = true,
      split = ",",
      paramLabel = "HOST[:PORT]",
      description =
          "One host per operator. Peers use PORT and wallets PORT + 1. Default port: "
              + DEFAULT_PEER_PORT
              + ".")
  private List<String> operatorHosts;

  @Option(
      names = "--etcd-hosts",
      split = ",",
      paramLabel = "HOST[:PORT]",
      description =
          "The 3 or 5 hosts of an etcd cluster for the chain's journal, which then survives the chain's host. The chain uses PORT, the members PORT + 1, and metrics PORT + 2. Default port: "
              + DEFAULT_ETCD_PORT
              + ". Without this option the journal is on the chain's host.")
  private List<String> etcdHosts = List.of();

  @Mixin private ProtocolOptions protocol;

  @Mixin private CapacityPolicyOptions capacity;

  @Option(
      names = "--operator-classes",
      split = ",",
      paramLabel = "N",
      description = "With --capacity-classes, the class of each of the --operator-hosts.")
  private List<Integer> operatorClasses = List.of();

  @Option(
      names = "--stake",
      paramLabel = "N",
      converter = Arguments.PositiveAmount.class,
      description = "The stake per ledger. Default: ${DEFAULT-VALUE}.")
  private long stake = ClusterSpec.DEFAULT_STAKE_AMOUNT;

  @Option(
      names = "--operator-balance",
      paramLabel = "N",
      converter = Arguments.Amount.class,
      description = "The opening balance of each operator's wallet. Default: ${DEFAULT-VALUE}.")
  private long operatorBalance = LedgerSpec.DEFAULT_OPERATOR_BALANCE;

  @Option(
      names = "--liquidity",
      paramLabel = "N",
      converter = Arguments.Amount.class,
      description = "Each ledger's liquidity. Default: ${DEFAULT-VALUE}.")
  private long liquidity = LedgerSpec.DEFAULT_LIQUIDITY;

  @Option(
      names = "--fee",
      paramLabel = "N",
      converter = Arguments.Amount.class,
      description = "Each ledger's fee per transfer. Default: ${DEFAULT-VALUE}.")
  private long fee = LedgerSpec.DEFAULT_FEE;

  @Override
  public Integer call() throws GeneralSecurityException, IOException {
    Host chain = Host.parseHost(chainHost, DEFAULT_CHAIN_PORT);
    List<Host> operators =
        operatorHosts.stream()
            .map(text -> Host.parseHost(text.strip(), DEFAULT_PEER_PORT))
            .toList();
    List<Host> etcdMembers =
        etcdHosts.stream().map(text -> Host.parseHost(text.strip(), DEFAULT_ETCD_PORT)).toList();
    if (!Set.of(0, 3, 5).contains(etcdMembers.size())) {
      throw new UsageException(
          "--etcd-hosts names " + etcdMembers.size() + " hosts; expected 3 or 5");
    }
    requireDistinctPorts(chain, operators, etcdMembers);
    BlockedPorts.requireReachable(chain.getUrl());
    operators.forEach(host -> BlockedPorts.requireReachable(host.getNextPort().getUrl()));
    ClusterSpec spec = createSpec();
    if (Files.exists(directory) && FileTrees.listTree(directory.toRealPath()).size() > 1) {
      throw new CommandException(
          directory + " is not empty, and keys are never overwritten. Choose a new directory.");
    }
    NetworkWriter.Written written =
        new NetworkWriter(directory, spec)
            .writeNetwork(
                chain,
                operators,
                etcdMembers,
                Passphrases.choosePassphrase(directory.resolve(NetworkWriter.SECRETS_DIRECTORY)));
    TextTable table = new TextTable("MOVE", "TO HOST", "OPEN PORTS", "RUN THERE");
    table.addRow(
        written.chain().directory(),
        chain.name(),
        written.chain().ports(),
        "tarnwell chain --config config.json");
    written
        .operators()
        .forEach(
            row ->
                table.addRow(
                    row.directory(),
                    row.host(),
                    row.ports(),
                    "tarnwell node --config config.json"));
    for (NetworkWriter.ProcessRow row : written.etcdMembers()) {
      table.addRow(
          row.directory(), row.host(), row.ports(), "etcd --config-file " + EtcdWriter.CONFIG_FILE);
    }
    return printResult(
        written,
        "%s\n\nWallets need only %s. Keep %s off the hosts: its keys hold the operators' money."
            .formatted(table, written.networkFile(), written.secretsDirectory()));
  }

  private ClusterSpec createSpec() {
    ClusterSpec spec =
        protocol
            .createSpec("the count of --operator-hosts", operatorHosts.size())
            .withStakeAmount(stake);
    try {
      var _ =
          Math.multiplyExact(
              LongStream.of(stake, spec.getOperatorAccountBalance(), operatorBalance, liquidity)
                  .reduce(0, Math::addExact),
              spec.getOperatorCount());
    } catch (ArithmeticException overflow) {
      throw new UsageException(
          "the total supply exceeds "
              + Long.MAX_VALUE
              + ". Lower --stake, --operator-balance or --liquidity.",
          overflow);
    }
    for (int ledger = 0; ledger < spec.getOperatorCount(); ledger++) {
      spec =
          spec.withLedger(
              ledger,
              new LedgerSpec(
                  spec.ledgers().get(ledger).members(),
                  List.of(),
                  operatorBalance,
                  liquidity,
                  fee,
                  0));
    }
    return capacity.hasAnyValue() || !operatorClasses.isEmpty()
        ? spec.withCapacity(createCapacitySpec())
        : spec;
  }

  private CapacitySpec createCapacitySpec() {
    CapacityPolicy policy = capacity.createPolicy(null);
    if (operatorClasses.size() != operatorHosts.size()
        || operatorClasses.stream()
            .anyMatch(value -> value < 0 || value > policy.getHighestClass())) {
      throw new UsageException(
          "--operator-classes has %s; expected a class within 0..%d for each of the %d --operator-hosts"
              .formatted(operatorClasses, policy.getHighestClass(), operatorHosts.size()));
    }
    return new CapacitySpec(policy, operatorClasses, List.of());
  }

  private static void requireDistinctPorts(
      Host chain, List<Host> operators, List<Host> etcdMembers) {
    Set<Host> used = new HashSet<>(Set.of(chain));
    for (Host host : operators) {
      if (!used.add(host) || !used.add(host.getNextPort())) {
        throw new UsageException(
            "%s shares a port with another process. An operator needs PORT and PORT + 1."
                .formatted(host.getAddress()));
      }
    }
    for (Host host : etcdMembers) {
      if (!EtcdWriter.listAddresses(host).stream()
          .allMatch(address -> address.port() <= MAX_PORT && used.add(address))) {
        throw new UsageException(
            "%s lacks a free port. A member of etcd needs PORT to PORT + 2."
                .formatted(host.getAddress()));
      }
    }
  }
}
