package org.tarnwell.lab.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.report.ReportFiles;
import org.tarnwell.lab.report.ReportText;
import org.tarnwell.lab.report.RunReport;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a command's result as text or JSON. */
final class OutputOptions {
  @Spec private CommandSpec spec;

  @Option(names = "--json", description = "Print one JSON document instead of text.")
  private boolean json;

  void printResult(Object document, String text) {
    spec.commandLine().getOut().print(json ? ReportFiles.formatJson(document) : text);
    spec.commandLine().getOut().flush();
  }

  /** Prints the report, writes it to file if there is one, and returns the exit code. */
  int publishReport(RunReport report, @Nullable Path file) throws IOException {
    printResult(report, ReportText.formatReport(report));
    if (file != null) {
      Files.createDirectories(file.toAbsolutePath().getParent());
      Files.writeString(file, ReportFiles.formatJson(report));
    }
    return report.violations().isEmpty() ? 0 : 1;
  }
}
