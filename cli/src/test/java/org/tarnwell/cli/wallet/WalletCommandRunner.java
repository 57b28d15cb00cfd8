package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.util.Arrays;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.client.NetworkClient;
import picocli.CommandLine;

/** Runs wallet commands with a client whose transport the test controls. */
public final class WalletCommandRunner {
  private WalletCommandRunner() {}

  /** Returns the exit code of wallet withdraw. */
  public static int runWithdrawal(NetworkClient client, Object... options) throws Exception {
    return runCommand(new AccountCommands.WithdrawCommand(), client, options);
  }

  /** Returns the exit code of wallet deposit. */
  public static int runDeposit(NetworkClient client, Object... options) throws Exception {
    return runCommand(new AccountCommands.DepositCommand(), client, options);
  }

  /** Returns the exit code of wallet rotate-key. */
  public static int runRotation(NetworkClient client, Object... options) throws Exception {
    return runCommand(new RotateCommand(), client, options);
  }

  /** Returns the exit code of wallet wait. */
  public static int runWait(NetworkClient client, Object... options) throws Exception {
    return runCommand(new CheckoutCommands.WaitCommand(), client, options);
  }

  /** Returns the exit code of wallet history. */
  public static int runHistory(NetworkClient client, Object... options) throws Exception {
    return runCommand(new HistoryCommand(), client, options);
  }

  private static int runCommand(WalletSubcommand command, NetworkClient client, Object... options)
      throws IOException, InterruptedException {
    CommandLine commandLine = new CommandLine(command);
    Arguments.registerConverters(commandLine);
    commandLine.parseArgs(Arrays.stream(options).map(Object::toString).toArray(String[]::new));
    return command.runCommand(client, client.loadWallet(command.key.getFile()));
  }
}
