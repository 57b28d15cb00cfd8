package org.tarnwell.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.cli.wallet.WalletCommand;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class TextArgumentTest {
  /** Parses arguments, separated by spaces, for the wallet's subcommand of that name. */
  private static CommandSpec parseArguments(String name, String arguments) {
    for (Class<?> type : WalletCommand.class.getAnnotation(Subcommands.class).value()) {
      if (type.getAnnotation(CommandLine.Command.class).name().equals(name)) {
        CommandLine command = new CommandLine(type);
        command.getCommandSpec().mixinStandardHelpOptions(true);
        Arguments.registerConverters(command);
        command.parseArgs(("--help " + arguments).split(" "));
        return command.getCommandSpec();
      }
    }
    throw new AssertionError("no subcommand has name=" + name);
  }

  @ParameterizedTest
  @CsvSource({
    "pay, --memo -hello, -hello",
    "pay, --memo=-Vacation, -Vacation",
    "pay, --memo -h=1, -h=1",
    "pay, --memo=--dry-run, --dry-run",
    "pay, --memo=, ''",
    "pay, --memo rent, rent",
    "request, --reference -hotel, -hotel",
    "refund, --refund-id=-V2, -V2"
  })
  void keepsText(String name, String arguments, String expectedText) {
    String text = parseArguments(name, arguments).findOption(arguments.split("[ =]")[0]).getValue();
    assertThat(text).isEqualTo(expectedText);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--memo -hello --dry-run", "--memo= --dry-run"})
  void parsesTheNextOption(String arguments) {
    boolean isDryRun = parseArguments("pay", arguments).findOption("--dry-run").getValue();
    assertThat(isDryRun).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--memo --dry-run",
        "--memo --dry-run=true",
        "--memo -h",
        "--memo --",
        "--memo",
        "--memo -hello --receipt --dry-run",
        "--memo first --memo second"
      })
  void refusesAMissingOrRepeatedValue(String arguments) {
    assertThatThrownBy(() -> parseArguments("pay", arguments))
        .isInstanceOf(CommandLine.ParameterException.class);
  }
}
