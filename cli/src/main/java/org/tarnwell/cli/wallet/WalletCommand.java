package org.tarnwell.cli.wallet;

import org.tarnwell.cli.common.Subcommands;
import picocli.CommandLine.Command;

/** The {@code wallet} commands. */
@Command(
    name = "wallet",
    description = "Create a wallet, pay, and read its verified balance and history.")
@Subcommands({
  IdentityCommands.CreateCommand.class,
  IdentityCommands.OpenCommand.class,
  IdentityCommands.AddressCommand.class,
  PaymentCommands.PayCommand.class,
  BatchCommand.class,
  PaymentCommands.StatusCommand.class,
  BalanceCommand.class,
  HistoryCommand.class,
  StatementCommand.class,
  FeedCommand.class,
  CheckoutCommands.RequestCommand.class,
  CheckoutCommands.WaitCommand.class,
  CheckoutCommands.RefundCommand.class,
  GrantCommand.class,
  HoldCommand.class,
  AccountCommands.AccountCommand.class,
  AccountCommands.DepositCommand.class,
  AccountCommands.WithdrawCommand.class,
  KeyCommands.ListCommand.class,
  KeyCommands.ViewCommand.class,
  KeyCommands.RecoveryCommand.class,
  RotateCommand.class,
  KeyCommands.PassphraseCommand.class,
  KeyCommands.TokenCommand.class
})
public final class WalletCommand {}
