package org.tarnwell.cli.operator;

import java.nio.file.Path;
import org.tarnwell.cli.common.BaseCommand;
import picocli.CommandLine.Option;

/** A command that acts on an operator's directory. */
abstract class OperatorSubcommand extends BaseCommand {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The operator's directory.")
  Path directory;
}
