package org.tarnwell.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs test classes in a second JVM, under a library of src/test/c. */
final class PreloadedJvm {
  private final Path directory;
  private final Path library;

  /** Compiles src/test/c/libraryName.c into directory. */
  PreloadedJvm(Path directory, String libraryName) throws Exception {
    this.directory = directory;
    library = directory.resolve(libraryName + ".so");
    runProcess(
        new ProcessBuilder(
            "cc",
            "-shared",
            "-fPIC",
            "-o",
            library.toString(),
            "src/test/c/" + libraryName + ".c"));
  }

  /** Returns the lines of the output, and fails unless the exit code is 0. */
  List<String> runMain(Class<?> mainClass, Map<String, String> environment, String... arguments)
      throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    builder.environment().put("LC_ALL", "C");
    builder.environment().put("LD_PRELOAD", library.toString());
    return runProcess(builder);
  }

  private List<String> runProcess(ProcessBuilder builder) throws Exception {
    Path outputFile = Files.createTempFile(directory, "output", null);
    Process process = builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(outputFile)).isZero();
      return Files.readAllLines(outputFile);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
