package org.tarnwell.cli.common;

import java.io.PrintWriter;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Texts;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.Json;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A leaf command. Results go to standard output and everything else to standard error. */
public abstract class BaseCommand implements Callable<Integer> {
  protected static final int EXIT_SUCCESS = 0;
  protected static final int EXIT_FAILURE = 1;

  private static final long SLOW_REQUEST_MS = 2000;

  @Spec private CommandSpec spec;

  @Option(names = "--json", description = "Print one JSON document.")
  private boolean json;

  private boolean reportsOutcome;

  protected final boolean isJson() {
    return json;
  }

  /** Returns whether the user gave the option, as opposed to its default applying. */
  protected final boolean hasOption(String name) {
    return spec.commandLine().getParseResult().hasMatchedOption(name);
  }

  protected final PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }

  /** Returns standard error, for text with the command's own control characters. */
  protected final PrintWriter getErrors() {
    return spec.commandLine().getErr();
  }

  /** Prints document with --json and else text, and returns the exit code of success. */
  protected final int printResult(Object document, String text) {
    String output = json ? formatJson(document) : TextTable.escapeLines(text);
    getOutput().println(output);
    if (!reportsOutcome) {
      flushOutput();
    } else if (getOutput().checkError()) {
      printDiagnostic("tarnwell: cannot write to standard output. The result is: " + output);
    }
    return EXIT_SUCCESS;
  }

  /**
   * As {@link #printResult}, for what became of a request. A failed write must neither lose that
   * nor change the exit code, or the user would pay again.
   */
  protected final int printOutcome(Object document, String text) {
    reportsOutcome = true;
    return printResult(document, text);
  }

  /** Returns JSON in which every character that a terminal would interpret is an escape. */
  protected static String formatJson(Object document) {
    return Texts.escapeControls(Json.writeString(document));
  }

  /** Prints a request's status, and returns the exit code that stands for it. */
  protected final int printRequestResult(RequestResult result) {
    return printRequestResult(result, result.id());
  }

  /** As above, for a request under a grant: its derived id lacks the aliases of repeatId. */
  protected final int printRequestResult(RequestResult result, UUID repeatId) {
    return printReport(
        RequestReport.createReport(result),
        "the request may still apply (%s). Sending it again with --id %s never applies it twice."
            .formatted(result.detail(), repeatId));
  }

  /** As {@link #printRequestResult}, for a command that derives its id from its arguments. */
  protected final int printRepeatableResult(RequestResult result) {
    return printReport(
        RequestReport.createReport(result),
        "the request may still apply (%s). Repeating the command never applies it twice."
            .formatted(result.detail()));
  }

  /** adviceIfUnknown tells the user what to do if the status is not final. */
  protected final int printReport(RequestReport report, String adviceIfUnknown) {
    printOutcome(report, report.describeStatus());
    if (report.status() != RequestResult.Status.COMPLETED) {
      printDiagnostic(
          "tarnwell: "
              + (report.status() == RequestResult.Status.UNKNOWN
                  ? adviceIfUnknown
                  : report.explainFailure()));
    }
    return RequestReport.getExitCode(report.status());
  }

  protected final RuntimeException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  /** Joins request. A user who interrupts a long wait needs its id, so that is printed first. */
  protected final <T> T waitForRequest(UUID id, CompletableFuture<T> request) {
    if (request
        .handle((_, _) -> false)
        .completeOnTimeout(true, SLOW_REQUEST_MS, TimeUnit.MILLISECONDS)
        .join()) {
      printDiagnostic(
          "Waiting for the network. If interrupted, repeat the command with --id " + id);
    }
    try {
      return request.join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof ClientException cause
          && cause.getCode() == ProblemCode.UNAUTHORIZED) {
        printDiagnostic(
            "If the key was replaced just now, the request may have applied. Repeat the command only with --id "
                + id);
      }
      throw failure;
    }
  }

  /** Returns the exit code of command, or reports id as unknown if it times out. */
  protected final int reportTimeoutAsUnknown(UUID id, IntSupplier command) {
    return reportTimeoutAsUnknown(id, command, this::printRequestResult);
  }

  /** As above, with the printer of the unknown result. */
  protected final int reportTimeoutAsUnknown(
      UUID id, IntSupplier command, ToIntFunction<RequestResult> printer) {
    try {
      return command.getAsInt();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof ClientException cause
          && cause.getCode() == ProblemCode.TIMEOUT) {
        return printer.applyAsInt(
            new RequestResult(
                id, RequestResult.Status.UNKNOWN, null, null, Errors.describeError(cause)));
      }
      throw failure;
    }
  }

  /** Passes the value of a chain account's order to printer, or reports a timeout as unknown. */
  protected final <T> int printOrderResult(
      UUID id, CompletableFuture<T> order, ToIntFunction<T> printer) {
    reportsOutcome = true;
    return reportTimeoutAsUnknown(id, () -> printer.applyAsInt(waitForRequest(id, order)));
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
