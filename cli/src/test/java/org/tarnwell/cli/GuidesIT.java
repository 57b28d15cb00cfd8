package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.PortReservations;

/** Runs the guides word for word, but on reserved ports. */
class GuidesIT {
  private static final Pattern SCRIPT_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");

  /** The guides use the ports 8700 to 8710. */
  private static final Pattern PORT = Pattern.compile("\\b87(0\\d|10)\\b");

  /** Ends the processes of a guide that fails before its last block. */
  private static final String CLEAN_UP =
      "trap '[[ $? == 0 ]] || { kill $(jobs -p) || true; tarnwell cluster down --dir net; }' EXIT\n";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private String runGuide(String document) throws Exception {
    String script =
        SCRIPT_BLOCK
            .matcher(Files.readString(CommandRun.ROOT.resolve(document)))
            .results()
            .map(block -> block.group(1))
            .collect(Collectors.joining());
    List<Integer> ports = PortReservations.reservePorts(directory, 11);
    script =
        PORT.matcher(script).replaceAll(port -> "" + ports.get(Integer.parseInt(port.group(1))));
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-euo", "pipefail", "-c", CLEAN_UP + script)
            .directory(CommandRun.ROOT.toFile());
    builder
        .environment()
        .putAll(Map.of("TMPDIR", directory.toString(), "PYTHONDONTWRITEBYTECODE", "1"));
    return CommandRun.runProcess(builder).requireSuccess().output();
  }

  @Test
  void marketplaceGuideWorks() throws Exception {
    assertThat(runGuide("docs/guide-marketplace.md"))
        .containsSubsequence(
            "\"remaining\": \"1000\"",
            "The shop has 46.",
            "\"seller\": 1500",
            "The service has 960");
  }

  @Test
  void custodialGuideWorks() throws Exception {
    assertThat(runGuide("docs/guide-custodial.md"))
        .containsSubsequence(
            "received 1500.",
            "completed\nconflict\ninsufficient_funds\nNew events: wallet.debit\nThe user has 1099.",
            "1099");
  }
}
