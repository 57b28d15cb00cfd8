package org.tarnwell.cli.operator;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.cli.common.CapacityText;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.server.admin.AdminStatus;
import org.tarnwell.server.storage.DirectoryLock;
import org.tarnwell.server.storage.DiskUsage;
import org.tarnwell.server.storage.QuarantinedStores;
import picocli.CommandLine.Command;

@Command(
    name = "status",
    description =
        "Show the operator's account, earnings, stakes and replicas. Exits with 1 if anything needs the operator.")
final class StatusCommand extends NetworkSubcommand {
  private static final double SECONDS_PER_DAY = 86_400;

  /**
   * account and its balance are absent if the chain does not answer, and node if the node does not.
   * capacity is absent in a network without classes, and earnings without a registration.
   */
  record Status(
      @Nullable String account,
      @Nullable Long accountBalance,
      @Nullable OperatorRecord registration,
      List<Stake> stakes,
      @Nullable AdminStatus node,
      CapacityStatus.@Nullable OperatorUsage capacity,
      @Nullable OperatorEarnings earnings) {}

  /**
   * One stake.
   *
   * @param deadline the chain height at which it is forfeited if seized, and otherwise returned
   */
  record Stake(
      int ledger, long amount, StakeRecord.Status status, JsonNumber deadline, String detail) {}

  @Override
  int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
      throws IOException, InterruptedException {
    AdminClient admin = AdminClient.findClient(operator.getDataDirectory());
    AdminStatus node = admin == null ? null : admin.getStatus();
    List<String> problems =
        new ArrayList<>(
            node == null
                ? List.of(operator.describeDownNode())
                : listProblems(node, hasQuarantinedStore(operator)));
    PublicKey key = signer.getPublicKey();
    if (Files.exists(operator.resolvePath(OperatorDirectory.REGISTRATION_FILE))) {
      key = Objects.requireNonNullElse(operator.readRegistration().account(), key);
    }
    Status status;
    try {
      CapacityStatus capacity = client.getChain().getCapacity().join();
      status = readStatus(client, key, node, capacity);
      if (status.capacity() != null) {
        problems.addAll(new CapacityText(capacity).listOperatorProblems(status.capacity()));
      }
      problems.addAll(listFormationProblems(client, status.stakes()));
      problems.addAll(RetainedSeats.listProblems(client.getChain(), status.registration()));
    } catch (CompletionException unreachable) {
      problems.add(Errors.describeError(unreachable));
      status = new Status(null, null, null, List.of(), node, null, null);
    }
    problems.addAll(listChainProblems(status));
    printResult(status, formatText(status));
    problems.forEach(problem -> printDiagnostic("tarnwell: " + problem));
    if (problems.isEmpty() && hasQuarantinedStore(operator)) {
      printDiagnostic(
          "The node no longer needs store-corrupt-* and before-restore-*. You may delete them.");
    }
    return problems.isEmpty() ? EXIT_SUCCESS : EXIT_FAILURE;
  }

  static List<String> listChainProblems(Status status) {
    List<String> problems = new ArrayList<>();
    for (Stake stake : status.stakes()) {
      if (stake.status() == StakeRecord.Status.SEIZED) {
        problems.add(
            "the stake of ledger=%d is seized: %s".formatted(stake.ledger(), stake.detail()));
      }
    }
    OperatorRecord row = status.registration();
    if (row != null && row.convicted()) {
      problems.add(
          "operator=%d is convicted of fraud, and its key can hold no ledger or seat again"
              .formatted(row.id()));
    }
    return problems;
  }

  /** A ledger that is forming has no replica to report it. */
  private static List<String> listFormationProblems(NetworkClient client, List<Stake> stakes) {
    return stakes.stream()
        .filter(stake -> stake.status() == StakeRecord.Status.POSTED)
        .map(stake -> client.getChain().getRoute(stake.ledger()).join().epochs().getFirst())
        .filter(epoch -> epoch.state() == EpochRecord.State.FORMING)
        .map(
            epoch ->
                "ledger=%d is forming, and waits for operators=%s to accept their seats"
                    .formatted(
                        epoch.ledger(),
                        epoch.members().stream()
                            .filter(seat -> !seat.hasCommitment())
                            .map(Seat::operator)
                            .toList()))
        .toList();
  }

  private static boolean hasQuarantinedStore(OperatorDirectory operator) throws IOException {
    try (DirectoryStream<Path> stores =
        Files.newDirectoryStream(
            operator.getDataDirectory(),
            "{%s%s,%s}*"
                .formatted(
                    DirectoryLock.STORE_DIRECTORY,
                    QuarantinedStores.NAME_INFIX,
                    QuarantinedStores.RESTORE_PREFIX))) {
      return stores.iterator().hasNext();
    }
  }

  /** A newcomer's sync and backfill are routine, so they are no problem by themselves. */
  static List<String> listProblems(AdminStatus node, boolean hasQuarantinedStore) {
    List<String> problems = new ArrayList<>(node.problems());
    for (NodeStatus.ReplicaStatus replica : node.replicas()) {
      if (replica.health() == Health.STALLED) {
        problems.add(
            "ledger=%d is stalled with %d voting members; start its participants, and any operators that the log event freeze_waiting or base_waiting names; if they all run, follow the runbook TarnwellLedgerStalled"
                .formatted(replica.ledger(), replica.votingMemberCount()));
      }
      NodeStatus.FreezeWait wait = replica.freezeWait();
      if (wait != null) {
        problems.add(
            "the freeze of ledger=%d waits for members=%s%s; start them, or have the chain's administrator run `tarnwell chain declare-lost` for members whose disks are gone for good"
                .formatted(
                    replica.ledger(),
                    wait.members(),
                    wait.witnesses().isEmpty() ? "" : ", or witnesses=" + wait.witnesses()));
      }
      if (replica.phase() == NodeStatus.Phase.AMNESIA) {
        problems.add(
            "this node lost its state of ledger=%d, and signs nothing in epoch=%d; keep it running"
                .formatted(replica.ledger(), replica.epoch()));
      } else if (replica.phase() == NodeStatus.Phase.SYNCING
          && replica.role() != NodeStatus.Role.NEWCOMER) {
        problems.add(
            "this node is syncing ledger=%d, and signs nothing yet; keep it running"
                .formatted(replica.ledger()));
      }
      if (hasQuarantinedStore && replica.backfillHeight() > 0) {
        problems.add(
            "keep store-corrupt-* and before-restore-*: they may hold the last copy of ledger=%d up to height=%d"
                .formatted(replica.ledger(), replica.backfillHeight()));
      }
      if (replica.divergedLedgers() != null) {
        problems.add(
            "ledger=%d and ledgers=%s refuse payments to each other, because a freeze voided a message between them; run `tarnwell audit`"
                .formatted(replica.ledger(), replica.divergedLedgers()));
      }
      if (replica.missingLiquidity() > 0) {
        problems.add(
            ("ledger=%d lacks liquidity=%d and may refund incoming payments; fund the operator's"
                    + " account, or, for a ledger that another operator opened, run `tarnwell operator liquidity add`")
                .formatted(replica.ledger(), replica.missingLiquidity()));
      }
    }
    return problems;
  }

  private static Status readStatus(
      NetworkClient client, PublicKey key, @Nullable AdminStatus node, CapacityStatus capacity) {
    ChainFact.Account account = client.getChain().getAccount(key).join();
    OperatorRecord row = account.operator();
    if (row != null && !row.getAccountKey().equals(key)) {
      account = client.getChain().getAccount(row.getAccountKey()).join();
    }
    List<Stake> stakes = new ArrayList<>();
    for (StakeRecord stake : account.stakes()) {
      long remainingMs =
          Math.max(0, stake.deadline() - account.chainHeight())
              * client.getNetwork().blockIntervalMs();
      String deadline = "block %d, in about %d s".formatted(stake.deadline(), remainingMs / 1000);
      String detail =
          switch (stake.status()) {
            case POSTED -> "";
            case UNBONDING, REDEEMED -> "returns to the account at " + deadline;
            case SEIZED ->
                row != null && row.convicted()
                    ? "forfeited for fraud at " + deadline
                    : "run the node before " + deadline + ", or it is forfeited";
          };
      stakes.add(
          new Stake(
              stake.ledger(),
              stake.amount(),
              stake.status(),
              new JsonNumber(stake.status() == StakeRecord.Status.POSTED ? null : stake.deadline()),
              detail));
    }
    return new Status(
        new AccountAddress(account.key()).toString(),
        account.balance(),
        row,
        stakes,
        node,
        row == null || row.id() >= capacity.operators().size()
            ? null
            : capacity.operators().get(row.id()),
        row == null ? null : OperatorEarnings.readEarnings(client, row.id()));
  }

  private static String formatBytes(long byteCount) {
    return byteCount < 1e9
        ? String.format(Locale.ROOT, "%.1f MB", byteCount / 1e6)
        : String.format(Locale.ROOT, "%.1f GB", byteCount / 1e9);
  }

  private static String formatText(Status status) {
    TextTable summary =
        new TextTable("account", Objects.toString(status.account(), "-"))
            .addRow("account balance", status.accountBalance());
    OperatorRecord row = status.registration();
    summary.addRow("operator", row == null ? null : row.id());
    if (row != null) {
      summary
          .addRow("peer address", row.peerAddress())
          .addRow("API URL", row.apiUrl())
          .addRow("convicted", row.convicted());
    }
    OperatorEarnings earnings = status.earnings();
    if (earnings != null) {
      summary.addRow("earnings", Objects.toString(earnings.total(), "unknown"));
      for (OperatorEarnings.LedgerAmount ledger : earnings.ledgers()) {
        summary.addRow(
            "earnings on ledger " + ledger.ledger(),
            Objects.toString(ledger.amount(), "unknown: the ledger does not answer"));
      }
      summary.addRow(
          "earnings exclude", "any fees from before the upgrade to " + earnings.sinceRelease());
    }
    CapacityStatus.OperatorUsage capacity = status.capacity();
    if (capacity != null) {
      summary
          .addRow("capacity class", capacity.capacityClass())
          .addRow("peak entries/s", capacity.load().entryRate())
          .addRow("stored entries", capacity.load().entryCount());
    }
    for (Stake stake : status.stakes()) {
      summary.addRow(
          "stake of ledger " + stake.ledger(),
          "%d %s  %s"
              .formatted(
                  stake.amount(), stake.status().name().toLowerCase(Locale.ROOT), stake.detail()));
    }
    AdminStatus node = status.node();
    if (node == null) {
      return summary.toString();
    }
    summary.addRow("node's chain height", node.chainHeight());
    DiskUsage disk = node.disk();
    summary
        .addRow("store size", formatBytes(disk.storeBytes()))
        .addRow("free disk space", formatBytes(disk.freeBytes()))
        .addRow(
            "days until full",
            disk.secondsUntilFull() == null
                ? null
                : String.format(Locale.ROOT, "%.1f", disk.secondsUntilFull() / SECONDS_PER_DAY));
    disk.ledgers()
        .forEach(
            usage ->
                summary.addRow("size of ledger " + usage.ledger(), formatBytes(usage.bytes())));
    TextTable replicas =
        new TextTable(
            "LEDGER",
            "EPOCH",
            "ROLE",
            "PHASE",
            "HEALTH",
            "LEADER",
            "VOTING",
            "HISTORY",
            "SAVED",
            "LAG",
            "WALLETS",
            "BALANCES",
            "HEADROOM",
            "BACKLOG",
            "ACCUSATIONS");
    for (NodeStatus.ReplicaStatus replica : node.replicas()) {
      replicas.addRow(
          replica.ledger(),
          replica.epoch(),
          replica.role(),
          replica.phase(),
          replica.health(),
          replica.leader() < 0 ? null : replica.leader(),
          replica.votingMemberCount(),
          replica.backfillHeight() == 0 ? "complete" : "missing up to " + replica.backfillHeight(),
          replica.certifiedHeight(),
          replica.lagUpdates(),
          replica.walletCount(),
          replica.totals().balances(),
          replica.totals().getHeadroom(),
          replica.channelBacklog(),
          replica.accusationCount());
    }
    return summary + "\n\n" + replicas;
  }
}
