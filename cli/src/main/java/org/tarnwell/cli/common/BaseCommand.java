package org.tarnwell.cli.common;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Texts;
import org.tarnwell.protocol.encoding.Json;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A leaf command. Results go to standard output and everything else to standard error. */
public abstract class BaseCommand implements Callable<Integer> {
  protected static final int EXIT_SUCCESS = 0;
  protected static final int EXIT_FAILURE = 1;

  @Spec private CommandSpec spec;

  @Option(names = "--json", description = "Print one JSON document.")
  private boolean json;

  protected final boolean isJson() {
    return json;
  }

  protected final PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }

  /** Prints document with --json and else text, and returns the exit code of success. */
  protected final int printResult(Object document, String text) {
    getOutput().println(json ? formatJson(document) : TextTable.escapeLines(text));
    flushOutput();
    return EXIT_SUCCESS;
  }

  /** Returns JSON in which every character that a terminal would interpret is an escape. */
  protected static String formatJson(Object document) {
    return Texts.escapeControls(Json.writeString(document));
  }

  /** Prints a request's status, and returns the exit code that stands for it. */
  protected final int printRequestResult(RequestResult result) {
    RequestReport report = RequestReport.createReport(result);
    printResult(report, report.describeStatus());
    if (result.status() != RequestResult.Status.COMPLETED) {
      printDiagnostic("tarnwell: " + report.explainFailure());
    }
    return report.getExitCode();
  }

  /** Throws if any output was lost, as on a full disk or a closed pipe. */
  protected final void flushOutput() {
    if (getOutput().checkError()) {
      throw new CommandException("cannot write to standard output");
    }
  }

  protected final void printDiagnostic(String text) {
    spec.commandLine().getErr().println(TextTable.escapeLines(text));
    spec.commandLine().getErr().flush();
  }
}
