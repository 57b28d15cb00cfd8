package org.tarnwell.cli.operator;

import org.tarnwell.cli.common.Subcommands;
import picocli.CommandLine.Command;

/** The {@code operator} commands. */
@Command(name = "operator", description = "Set up and administer an operator's node.")
@Subcommands({
  InitCommand.class,
  RegistryCommands.JoinCommand.class,
  StatusCommand.class,
  ImportCommand.class,
  LiquidityCommand.class,
  SetFeeCommand.class,
  RegistryCommands.AddressCommand.class,
  RegistryCommands.SeparateKeyCommand.class,
  BackupCommand.class,
  RestoreCommand.class,
  SalvageCommand.class,
  ResignCommand.class
})
public final class OperatorCommand {}
