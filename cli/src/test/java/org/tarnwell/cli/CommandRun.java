package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.tarnwell.protocol.encoding.Json;

/** One finished run of a command. */
record CommandRun(List<String> arguments, int exitCode, String output, String errors) {
  static final Path ROOT = Path.of(System.getProperty("tarnwell.root"));
  private static final long TIMEOUT_MINUTES = 6;

  static ProcessBuilder createBuilder(Map<String, String> environment, Object... arguments) {
    List<String> command = new ArrayList<>(List.of(ROOT.resolve("bin/tarnwell").toString()));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    return builder;
  }

  static CommandRun runTarnwell(Object... arguments) throws Exception {
    return runProcess(createBuilder(Map.of(), arguments));
  }

  /** Runs a command in this JVM, which saves the start of another. */
  static CommandRun runMain(Object... values) {
    String[] arguments = Arrays.stream(values).map(Object::toString).toArray(String[]::new);
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode = Main.executeCommand(new PrintWriter(output), new PrintWriter(errors), arguments);
    return new CommandRun(List.of(arguments), exitCode, output.toString(), errors.toString());
  }

  static CommandRun runProcess(ProcessBuilder builder) throws Exception {
    Process process = builder.start();
    try (ExecutorService readers = Executors.newCachedThreadPool()) {
      Future<String> output = readers.submit(() -> process.inputReader().readAllAsString());
      Future<String> errors = readers.submit(() -> process.errorReader().readAllAsString());
      if (!process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES)) {
        process.destroy();
        throw new AssertionError(
            builder.command() + " still runs after " + TIMEOUT_MINUTES + " minutes");
      }
      return new CommandRun(builder.command(), process.exitValue(), output.get(), errors.get());
    }
  }

  /** Runs the first sh block under a heading of a document, with bin/ on the path. */
  static CommandRun runDocumentedScript(
      String document, String heading, Path directory, Map<String, String> environment)
      throws Exception {
    Matcher script =
        Pattern.compile("(?s)## " + heading + "\n(?:(?!\\n#).)*?```sh\n(.*?)```")
            .matcher(Files.readString(ROOT.resolve(document)));
    assertThat(script.find()).as("%s has a script under %s", document, heading).isTrue();
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-euo", "pipefail", "-c", script.group(1))
            .directory(directory.toFile());
    builder.environment().putAll(environment);
    builder.environment().put("PATH", ROOT.resolve("bin") + ":" + System.getenv("PATH"));
    return runProcess(builder);
  }

  /** Parses CSV with a header row. */
  static List<CSVRecord> parseCsv(String text) throws IOException {
    try (CSVParser parser = CSVParser.parse(text, CSVFormat.RFC4180.builder().setHeader().get())) {
      return parser.getRecords();
    }
  }

  CommandRun requireSuccess() {
    assertThat(exitCode).as(toString()).isZero();
    return this;
  }

  /** Requires a non-zero exit code, and a message without a stack trace. */
  CommandRun requireFailure(String expectedMessage) {
    assertThat(exitCode).as(toString()).isNotZero();
    assertThat(errors).as(toString()).contains(expectedMessage).doesNotContain("\tat ");
    return this;
  }

  /** Returns the value at a path of property names and array indexes in the JSON output. */
  Object getValue(Object... path) {
    // The reader has no value for null, which only numbers such as a pid can be.
    Object value = Json.readValue(Object.class, output.replace("\":null", "\":\"null\""));
    for (Object step : path) {
      value =
          step instanceof Integer index
              ? ((List<?>) value).get(index)
              : ((Map<?, ?>) value).get(step);
      assertThat(value).as("%s in %s", Arrays.toString(path), this).isNotNull();
    }
    return value;
  }

  String getString(Object... path) {
    return (String) getValue(path);
  }
}
