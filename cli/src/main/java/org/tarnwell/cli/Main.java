package org.tarnwell.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.tarnwell.cli.audit.AuditCommand;
import org.tarnwell.cli.cluster.ClusterCommand;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.common.Subcommands;
import org.tarnwell.cli.common.UsageException;
import org.tarnwell.cli.demo.DemoCommand;
import org.tarnwell.cli.gateway.GatewayCommand;
import org.tarnwell.cli.genesis.GenesisCommand;
import org.tarnwell.cli.operator.OperatorCommand;
import org.tarnwell.cli.wallet.ReceiptCommand;
import org.tarnwell.cli.wallet.WalletCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code tarnwell} command. */
@Command(
    name = "tarnwell",
    description =
        "A payment network of small ledgers with staked operators and co-signing quorums.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class,
    sortOptions = false,
    usageHelpAutoWidth = true,
    scope = ScopeType.INHERIT)
@Subcommands({
  DemoCommand.class,
  ClusterCommand.class,
  GenesisCommand.class,
  LedgersCommand.class,
  WalletCommand.class,
  GatewayCommand.class,
  ReceiptCommand.class,
  OperatorCommand.class,
  AuditCommand.class,
  ServerCommands.NodeCommand.class,
  ServerCommands.ChainCommand.class
})
public final class Main {
  private static final int EXIT_FAILURE = 1;
  private static final int EXIT_USAGE = 2;

  private Main() {}

  public static void main(String[] arguments) {
    if (arguments.length > 0 && arguments[0].equals("wallet")) {
      WarmUp.startThreads();
    }
    System.exit(
        executeCommand(
            new PrintWriter(System.out, false, StandardCharsets.UTF_8),
            new PrintWriter(System.err, false, StandardCharsets.UTF_8),
            arguments));
  }

  /** Runs one command and returns its exit code. */
  public static int executeCommand(PrintWriter output, PrintWriter errors, String... arguments) {
    for (int index = 0; index < arguments.length; index++) {
      // The launcher makes the JVM decode UTF-8, and that substitutes U+FFFD for other bytes.
      if (arguments[index].contains("\uFFFD")) {
        errors.println("tarnwell: argument " + (index + 1) + " is not valid UTF-8.");
        errors.flush();
        return EXIT_USAGE;
      }
    }
    CommandLine commandLine = new CommandLine(new Main());
    addSubcommands(commandLine, List.of(arguments));
    Arguments.registerConverters(commandLine);
    // Otherwise a memo such as "@notes" would be replaced by the content of a file.
    commandLine.setExpandAtFiles(false);
    commandLine.setOut(output).setErr(errors);
    commandLine.setParameterExceptionHandler(
        (exception, _) -> {
          errors.println("tarnwell: " + Errors.describeError(exception));
          CommandLine.UnmatchedArgumentException.printSuggestions(exception, errors);
          CommandLine command = exception.getCommandLine();
          if (command.getSubcommands().isEmpty()) {
            errors.println("See: " + command.getCommandSpec().qualifiedName() + " --help");
          } else {
            command.usage(errors);
          }
          return EXIT_USAGE;
        });
    commandLine.setExecutionExceptionHandler(
        (exception, _, _) -> {
          errors.println("tarnwell: " + Errors.describeError(exception));
          if (System.getenv("TARNWELL_DEBUG") != null) {
            exception.printStackTrace(errors);
          }
          return exception instanceof UsageException ? EXIT_USAGE : EXIT_FAILURE;
        });
    int exitCode = commandLine.execute(arguments);
    output.flush();
    errors.flush();
    return exitCode;
  }

  /** Adds the subcommand that the first argument names, or all of them if it names none. */
  private static void addSubcommands(CommandLine parent, List<String> arguments) {
    Subcommands declared = parent.getCommand().getClass().getAnnotation(Subcommands.class);
    if (declared == null) {
      return;
    }
    for (Class<?> type : declared.value()) {
      Command command = type.getAnnotation(Command.class);
      if (!arguments.isEmpty()
          && (command.name().equals(arguments.getFirst())
              || List.of(command.aliases()).contains(arguments.getFirst()))) {
        CommandLine child = new CommandLine(type);
        parent.addSubcommand(child);
        addSubcommands(child, arguments.subList(1, arguments.size()));
        return;
      }
    }
    List.of(declared.value()).forEach(parent::addSubcommand);
  }

  /** Reports the version in the jar's manifest. */
  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"tarnwell " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
