package org.tarnwell.cli.common;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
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
    getOutput().println(json ? Json.writeString(document) : text);
    getOutput().flush();
    return EXIT_SUCCESS;
  }

  protected final void printDiagnostic(String text) {
    spec.commandLine().getErr().println(text);
    spec.commandLine().getErr().flush();
  }
}
