package org.tarnwell.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.CapacityText;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.cli.common.UsageException;
import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.server.chain.BaseResult;
import org.tarnwell.server.chain.BlockedLedgers;
import org.tarnwell.server.chain.DeclarationResult;
import org.tarnwell.server.config.ChainConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands with which the chain's administrator sees and ends a ledger's wait. */
final class FreezeCommands {
  private FreezeCommands() {}

  abstract static class RunningChainCommand extends BaseCommand {
    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The chain's configuration file.")
    private Path configFile;

    final Path getDataDirectory() throws IOException {
      ChainConfig config =
          JsonFiles.readFile(ChainConfig.class, configFile, "the chain's configuration");
      return configFile.resolveSibling(config.dataDirectory());
    }

    final AdminClient openClient() throws IOException {
      AdminClient client = AdminClient.findClient(getDataDirectory());
      if (client == null) {
        throw new CommandException("the chain of config=" + configFile + " is not running");
      }
      return client;
    }
  }

  @Command(
      name = "status",
      description =
          "Name the members and witnesses that frozen or stalled ledgers wait for, and show the capacity classes. Exits with 1 if a ledger waits.")
  static final class StatusCommand extends RunningChainCommand {
    /** capacity is absent in a network without classes. */
    record Status(
        long chainHeight, List<BlockedLedgers.Ledger> ledgers, @Nullable CapacityStatus capacity) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      AdminClient client = openClient();
      BlockedLedgers blocked = client.getBlockedLedgers();
      CapacityStatus capacity = client.getCapacity();
      if (capacity.policy() == null) {
        printResult(
            new Status(blocked.chainHeight(), blocked.ledgers(), null), describeLedgers(blocked));
      } else {
        CapacityText text = new CapacityText(capacity);
        printResult(
            new Status(blocked.chainHeight(), blocked.ledgers(), capacity),
            describeLedgers(blocked) + "\n\n" + text.formatTables());
        text.listNetworkProblems().forEach(problem -> printDiagnostic("tarnwell: " + problem));
      }
      return blocked.ledgers().isEmpty() ? EXIT_SUCCESS : EXIT_FAILURE;
    }
  }

  @Command(
      name = "declare-lost",
      description =
          "Let ledgers resume without operators that are gone for good or lost their data. The former lose their ledgers and seats, and their stakes unless their nodes redeem them.")
  static final class DeclareLostCommand extends RunningChainCommand {
    @Parameters(arity = "1..*", split = ",", paramLabel = "ID", description = "The operators' ids.")
    private List<Integer> operators;

    @Option(
        names = "--ledger",
        paramLabel = "ID",
        description = "End only this frozen ledger's wait. The operators keep their other seats.")
    private @Nullable Integer ledger;

    @Option(
        names = "--withheld",
        description = "They withhold their reports: convict them, which forfeits their stakes.")
    private boolean isWithheld;

    @Option(
        names = "--without",
        split = ",",
        paramLabel = "ID",
        description =
            "Give up the copies of these nodes, which are gone, damaged or withheld. It costs them nothing.")
    private List<Integer> excludedNodes = List.of();

    @Option(
        names = "--keep",
        split = ",",
        paramLabel = "HASH",
        description =
            "Among the conflicting updates that the command lists, keep this one if it is valid. Each conflict needs one.")
    private List<String> keptUpdates = List.of();

    @Option(
        names = "--force",
        description = "Declare them even if completed payments can be lost, or their nodes run.")
    private boolean isForced;

    @Override
    public Integer call() throws IOException, InterruptedException {
      List<Hash> keptHashes = keptUpdates.stream().map(hash -> parseHash("--keep", hash)).toList();
      DeclarationResult result =
          openClient()
              .declareLost(operators, ledger, isWithheld, isForced, excludedNodes, keptHashes);
      result
          .lossRisks()
          .forEach(risk -> printDiagnostic("tarnwell: can lose completed payments: " + risk));
      result.silentHolders().forEach(holders -> printDiagnostic("tarnwell: " + holders));
      printDiagnostic(
          result.lossRisks().isEmpty()
              ? "tarnwell: a completed payment is lost only if declared and dishonest members are a majority, and no honest node that answers holds it"
              : "tarnwell: a completed payment becomes void if no honest node that answers holds it, or if it is on a branch that does not remain");
      if (!result.runningOperators().isEmpty()) {
        printDiagnostic(
            "tarnwell: the nodes of operators=%s answer, and no frozen ledger waits for them"
                .formatted(result.runningOperators()));
      }
      if (!result.unnamedNodes().isEmpty()) {
        printDiagnostic(
            "tarnwell: the nodes of operators=%s do not answer, and may hold a copy. Start them, or name them with --without, even if they are among the ids"
                .formatted(result.unnamedNodes()));
      }
      if (result.needsChoice()) {
        throw new CommandException(
            "nothing was declared. Repeat the command with --force, and with --keep HASH for one update of each conflict. A dishonest participant can sign a conflicting update, so consider who holds each");
      }
      if (!result.applied()) {
        throw new CommandException(
            "nothing was declared. Check the ids and recover the operators' disks if you can. If only other ledgers are at risk, name the waiting one with --ledger; otherwise repeat the command with --force"
                + (result.unnamedNodes().isEmpty() ? "" : " and --without"));
      }
      return printOutcome(
          result,
          "Declared operators=%s lost.%n%s"
              .formatted(operators, describeLedgers(result.blocked())));
    }
  }

  @Command(
      name = "declare-base",
      description =
          "Let a ledger whose newest updates no node holds resume without them. Asks every holder, and says what will be lost.")
  static final class DeclareBaseCommand extends RunningChainCommand {
    @Parameters(paramLabel = "LEDGER", description = "The ledger's id.")
    private int ledger;

    @Option(
        names = "--without",
        split = ",",
        paramLabel = "ID",
        description = "Give up the copies of these operators, which are gone, damaged or withheld.")
    private List<Integer> ignoredHolders = List.of();

    @Option(names = "--force", description = "Accept the loss. Without it, nothing changes.")
    private boolean isForced;

    @Override
    public Integer call() throws IOException, InterruptedException {
      BaseResult result = openClient().declareBase(ledger, ignoredHolders, isForced);
      if (!result.obstacles().isEmpty()) {
        result.obstacles().forEach(obstacle -> printDiagnostic("tarnwell: " + obstacle));
        throw new CommandException(
            "nothing was declared. Start any named node or salvage its stores, and let the members fetch from it. Name an operator with --without only if its copy cannot be recovered");
      }
      String loss =
          "ledger=%d loses its updates after height=%d%s, through height=%d. Their local payments, key changes and unpaid withdrawals are void. It repeats their deposits, their payments from and to other ledgers, and %d paid withdrawals of amount=%d. It resumes from the copies of operators=%s"
              .formatted(
                  ledger,
                  result.baseHeight(),
                  result.baseTimeMillis() == 0
                      ? ""
                      : " of " + Instant.ofEpochMilli(result.baseTimeMillis()),
                  result.lostHeight(),
                  result.withdrawalCount(),
                  result.withdrawalAmount(),
                  result.holders());
      if (!result.silentHolders().isEmpty()) {
        printDiagnostic(
            "tarnwell: operators=%s do not answer, and may hold later updates"
                .formatted(result.silentHolders()));
      }
      result
          .forks()
          .forEach(
              fork -> printDiagnostic("tarnwell: " + fork + ". The longest valid branch remains"));
      if (!result.applied()) {
        printDiagnostic("tarnwell: " + loss);
        throw new CommandException(
            "nothing was declared. Restore a newer backup if you can; otherwise repeat the command with --force");
      }
      return printOutcome(result, "Declared a lower base: " + loss + ".");
    }
  }

  @Command(
      name = "approve-repair",
      description =
          "Let a ledger repeat the lost payments that a peer ledger reports without a timely proof. Take the values from the log event repair_waiting.")
  static final class ApproveRepairCommand extends RunningChainCommand {
    @Parameters(index = "0", paramLabel = "LEDGER", description = "The ledger that lost updates.")
    private int ledger;

    @Parameters(index = "1", paramLabel = "PEER", description = "The ledger that processed them.")
    private int peer;

    @Parameters(index = "2", paramLabel = "HEAD", description = "The peer's inbound head, in hex.")
    private String head;

    @Override
    public Integer call() throws IOException, InterruptedException {
      VoidHead voidHead = new VoidHead(peer, parseHash("HEAD", head));
      openClient().approveRepair(ledger, voidHead);
      return printOutcome(
          voidHead, "Approved the repair of ledger=%d with peer=%d.".formatted(ledger, peer));
    }
  }

  private static Hash parseHash(String name, String text) {
    try {
      return Hash.parseHex(text);
    } catch (IllegalArgumentException | MalformedException _) {
      throw new UsageException(name + " must be 64 hexadecimal digits: " + text);
    }
  }

  static String describeLedgers(BlockedLedgers blocked) {
    return blocked.ledgers().isEmpty()
        ? "No ledger waits at height=" + blocked.chainHeight() + "."
        : blocked.ledgers().stream()
            .map(FreezeCommands::describeLedger)
            .collect(Collectors.joining("\n"));
  }

  private static String describeLedger(BlockedLedgers.Ledger ledger) {
    List<String> clauses = new ArrayList<>();
    clauses.add(
        "ledger=%d with members=%s is %s"
            .formatted(
                ledger.id(),
                ledger.members(),
                ledger.frozenAt() == 0 ? "stalled" : "frozen since height=" + ledger.frozenAt()));
    addClause(clauses, "members=%s do not answer", ledger.unreachableMembers());
    addClause(clauses, "members=%s run, but commit nothing", ledger.stalledMembers());
    addClause(clauses, "members=%s are declared lost", ledger.lostMembers());
    if (ledger.isEndorsed()) {
      clauses.add("its base is endorsed, and it waits for its next members");
    } else if (ledger.isRecovering()) {
      addClause(clauses, "members=%s lost their data", ledger.recoveredMembers());
      clauses.add("its next members select its base");
      addClause(
          clauses,
          "they await operators=%s. If that lasts, recover the other waiting ledgers, and then repeat `chain declare-lost` with --without",
          ledger.awaitedNodes());
      if (ledger.hasFork()) {
        clauses.add("they hold conflicting updates. Repeat `chain declare-lost` to choose");
      }
    } else {
      addClause(clauses, "members=%s have not reported", ledger.missingMembers());
      addClause(clauses, "members=%s lost their data", ledger.recoveredMembers());
      if (ledger.witnessShortfall() > 0) {
        clauses.add("a witness read needs " + ledger.witnessShortfall() + " more");
        addClause(clauses, "witnesses=%s do not answer", ledger.unreachableWitnesses());
        addClause(
            clauses,
            "witnesses=%s run, but lost their data or do not answer the members",
            ledger.silentWitnesses());
      }
    }
    if (ledger.missingBaseHeight() > 0) {
      clauses.add(
          "most members lack its base at height=%d. If that lasts, `chain declare-base %d` shows who holds it"
              .formatted(ledger.missingBaseHeight(), ledger.id()));
    }
    return String.join("; ", clauses);
  }

  private static void addClause(List<String> clauses, String template, List<Integer> operators) {
    if (!operators.isEmpty()) {
      clauses.add(template.replace("%s", operators.toString()));
    }
  }
}
