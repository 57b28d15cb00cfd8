package org.tarnwell.cli.wallet;

import org.tarnwell.cli.common.Subcommands;
import picocli.CommandLine.Command;

/** The {@code wallet} commands. */
@Command(
    name = "wallet",
    description = "Create a wallet, pay, and read its verified balance and history.")
@Subcommands({
  KeyCommands.CreateCommand.class,
  KeyCommands.OpenCommand.class,
  KeyCommands.AddressCommand.class,
  PaymentCommands.PayCommand.class,
  PaymentCommands.StatusCommand.class,
  BalanceCommand.class,
  HistoryCommand.class,
  AccountCommands.AccountCommand.class,
  AccountCommands.DepositCommand.class,
  AccountCommands.WithdrawCommand.class
})
public final class WalletCommand {}
