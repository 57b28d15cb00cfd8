package org.tarnwell.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.cli.common.CapacityPolicyOptions;
import org.tarnwell.cli.common.CapacityText;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.UsageException;
import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.LedgerLoad;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.chain.OperatorClass;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.server.chain.OperatorAdmission;
import org.tarnwell.server.storage.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands with which the chain's administrator admits operators and sets capacities. */
final class CapacityCommands {
  private CapacityCommands() {}

  abstract static class ChangeCommand extends FreezeCommands.RunningChainCommand {
    abstract CapacitySettings createSettings(CapacityStatus current);

    @Override
    public final Integer call() throws IOException, InterruptedException {
      AdminClient client = openClient();
      CapacityStatus status = client.setCapacity(createSettings(client.getCapacity()));
      CapacityText text = new CapacityText(status);
      text.listNetworkProblems().forEach(problem -> printDiagnostic("tarnwell: " + problem));
      return printOutcome(status, text.formatTables());
    }
  }

  @Command(
      name = "define-classes",
      description = "Define or change the capacity classes. An omitted option keeps its value.")
  static final class DefineClassesCommand extends ChangeCommand {
    @Mixin private CapacityPolicyOptions options;

    @Override
    CapacitySettings createSettings(CapacityStatus current) {
      return new CapacitySettings(options.createPolicy(current.policy()), List.of(), List.of());
    }
  }

  @Command(
      name = "set-class",
      description =
          "Set the capacity class of operators. They lose the seats that need a higher class.")
  static final class SetClassCommand extends ChangeCommand {
    @Option(names = "--class", required = true, paramLabel = "N", description = "The class.")
    private int capacityClass;

    @Parameters(arity = "1..*", split = ",", paramLabel = "ID", description = "The operators' ids.")
    private List<Integer> operators;

    @Override
    CapacitySettings createSettings(CapacityStatus current) {
      if (current.policy() == null) {
        throw new CommandException(
            "the network has no capacity classes; run `tarnwell chain define-classes` first");
      }
      for (int id : operators) {
        if (id < 0 || id >= current.operators().size()) {
          throw new CommandException("operator=" + id + " is not registered");
        }
      }
      return new CapacitySettings(
          null,
          operators.stream()
              .distinct()
              .map(id -> new OperatorClass(current.operators().get(id).key(), capacityClass))
              .toList(),
          List.of());
    }
  }

  @Command(
      name = "set-load",
      description =
          "Replace a ledger's recorded peak load: raise it ahead of expected traffic, or lower it after a flood. An omitted option keeps its value.")
  static final class SetLoadCommand extends ChangeCommand {
    @Option(names = "--ledger", required = true, paramLabel = "ID", description = "The ledger.")
    private int ledger;

    @Option(names = "--entry-rate", paramLabel = "N", description = "Entries per second.")
    private @Nullable Long entryRate;

    @Option(names = "--entry-count", paramLabel = "N", description = "Stored entries.")
    private @Nullable Long entryCount;

    @Override
    CapacitySettings createSettings(CapacityStatus current) {
      if (entryRate == null && entryCount == null) {
        throw new UsageException("give --entry-rate, --entry-count or both");
      }
      Load recorded =
          current.ledgers().stream()
              .filter(demand -> demand.id() == ledger)
              .map(CapacityStatus.LedgerDemand::peakLoad)
              .findFirst()
              .orElse(Load.ZERO);
      try {
        Load load =
            new Load(
                Objects.requireNonNullElse(entryRate, recorded.entryRate()),
                Objects.requireNonNullElse(entryCount, recorded.entryCount()));
        return new CapacitySettings(null, List.of(), List.of(new LedgerLoad(ledger, load)));
      } catch (IllegalArgumentException invalid) {
        throw new UsageException(String.valueOf(invalid.getMessage()), invalid);
      }
    }
  }

  @Command(name = "admit", description = "Let a node key register as an operator and stake.")
  static final class AdmitCommand extends FreezeCommands.RunningChainCommand {
    @Parameters(paramLabel = "NODE_KEY", description = "The key that `operator init` prints.")
    private PublicKey nodeKey;

    @Option(
        names = "--class",
        paramLabel = "N",
        description = "Its capacity class. Without this option a new key has class 0.")
    private @Nullable Integer capacityClass;

    @Override
    public Integer call() throws IOException, InterruptedException {
      AdminClient client = openClient();
      if (capacityClass != null) {
        client.setCapacity(
            new CapacitySettings(
                null, List.of(new OperatorClass(nodeKey, capacityClass)), List.of()));
      }
      Path directory =
          Files.createDirectories(getDataDirectory().resolve(OperatorAdmission.DIRECTORY));
      Path file = Files.write(directory.resolve(nodeKey.toString()), new byte[0]);
      DurableFiles.syncParent(file);
      DurableFiles.syncParent(directory);
      return printOutcome(
          Map.of("admitted", nodeKey.toString()),
          "Admitted node key %s%s. Delete %s to withdraw the admission."
              .formatted(nodeKey, capacityClass == null ? "" : " in class " + capacityClass, file));
    }
  }
}
