package org.tarnwell.lab.command;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * The value of --start-at. A setup on hundreds of machines takes an unpredictable time, so the
 * start time may be supplied after it.
 */
@FunctionalInterface
interface StartTime {
  String LABEL = "EPOCH_MS|-";
  String DESCRIPTION =
      "When the first phase starts. With -, it is read from standard input after the setup.";

  long readEpochMs() throws IOException;

  /** Parses the option. */
  final class Converter implements ITypeConverter<StartTime> {
    @Override
    public StartTime convert(String text) {
      if (text.equals("-")) {
        return Converter::readStandardInput;
      }
      long epochMs = parseEpochMs(text);
      return () -> epochMs;
    }

    private static long readStandardInput() throws IOException {
      System.err.println("waiting for the start time");
      String line =
          new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
      if (line == null) {
        throw new IOException("standard input ended before the value of --start-at");
      }
      return parseEpochMs(line.strip());
    }

    private static long parseEpochMs(String text) {
      if (!text.matches("[0-9]{1,18}")) {
        throw new TypeConversionException(
            "--start-at=" + text + " must be milliseconds since 1970");
      }
      return Long.parseLong(text);
    }
  }
}
