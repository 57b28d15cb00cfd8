package org.tarnwell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scripts in bin/ as a user does, from outside the checkout. */
class LauncherIT {
  private static final long TIMEOUT_MINUTES = 10;

  @TempDir private Path directory;

  private record Outcome(int exitCode, String output) {}

  @Test
  void archiveRunsThroughASymbolicLink() throws Exception {
    Outcome outcome =
        runScript(
            """
        mkdir 'with space'
        tar -xzf "$("$ROOT/bin/package")" -C 'with space' --strip-components=1
        test ! -e 'with space/build/lib/tarnwell-lab.jar'
        ln -s "$PWD/with space/bin/tarnwell" link
        ./link --help
        """);
    assertThat(outcome.output()).contains("Usage", "wallet");
    assertThat(outcome.exitCode()).isZero();
  }

  @Test
  void copiedTreeBuildsOnlyAfterASourceChanges() throws Exception {
    Outcome outcome =
        runScript(
            """
        "$ROOT/bin/build"
        (cd "$ROOT" && cp -r --parents bin pom.xml */pom.xml */src/main build/lib build/lab "$OLDPWD")
        mkdir stub
        printf '#!/bin/sh\\necho stub Maven ran; exit 1\\n' >stub/mvn
        chmod +x stub/mvn
        export PATH=$PWD/stub:$PATH
        bin/tarnwell --help >/dev/null
        bin/tarnwell-lab --help >/dev/null
        echo unchanged tree ran
        echo >>pom.xml
        bin/tarnwell --help
        """);
    assertThat(outcome.output())
        .containsSubsequence("unchanged tree ran", "stub Maven ran", "build failed")
        .doesNotContain("Usage");
    assertThat(outcome.exitCode()).isEqualTo(1);
  }

  @Test
  void copiedBuildFindsTheNodeCacheUntilAnyJarChanges() throws Exception {
    Outcome outcome =
        runScript(
            """
        "$ROOT/bin/build"
        root=$ROOT build_directory=$PWD
        cp -r "$ROOT/build/lib" .
        source "$ROOT/bin/lib/launch.sh"
        source "$ROOT/bin/lib/aot-cache.sh"
        set_class_paths
        locate_aot_cache node "$node_class_path"
        test -f "$aot_cache"
        echo found the cache
        echo >>lib/tarnwell-ledger.jar
        locate_aot_cache node "$node_class_path"
        test ! -e "$aot_cache"
        """);
    assertThat(outcome.output()).contains("found the cache");
    assertThat(outcome.exitCode()).isZero();
  }

  @Test
  void clusterCommandStartsALabNetwork() throws Exception {
    Outcome outcome =
        runScript(
            """
        echo '{"network": {"operators": 4, "wallets": 8, "quorum_sizes": {"3": 1}},
          "traffic": {"phases": [{"duration_s": 1, "rate": 1}]}}' >workload.json
        "$ROOT/bin/tarnwell-lab" run workload.json --dir net --jvm-flag=-XX:TieredStopAtLevel=1
        trap '"$ROOT/bin/tarnwell" cluster down --dir net' EXIT
        "$ROOT/bin/tarnwell" cluster up --dir net --timeout 2m
        """);
    assertThat(outcome.output()).contains("Chain height");
    assertThat(outcome.exitCode()).isZero();
  }

  @Test
  void nodeStartsWithOnlyAMaximumHeapBelowItsInitialOne() throws Exception {
    Outcome outcome =
        runScript("TARNWELL_JAVA_OPTS='-Dother=1 -Xmx200m' \"$ROOT/bin/tarnwell\" node --help");
    assertThat(outcome.output()).contains("Usage");
    assertThat(outcome.exitCode()).isZero();
  }

  @Test
  void jvmWarningsStayOutOfStandardOutput() throws Exception {
    Outcome outcome =
        runScript(
            """
        export TARNWELL_JAVA_OPTS='-XX:+UseSerialGC -Xmx128m -Xmn256m'
        "$ROOT/bin/tarnwell" chain status --help 2>errors
        grep -q 'warning.*gc' errors
        """);
    assertThat(outcome.output()).startsWith("Usage");
    assertThat(outcome.exitCode()).isZero();
  }

  @Test
  void refusesAnUnsupportedPlatform() throws Exception {
    Outcome outcome = runScript("HOSTTYPE=aarch64 \"$ROOT/bin/tarnwell\" --help");
    assertThat(outcome.output()).contains("aarch64 is not supported");
    assertThat(outcome.exitCode()).isEqualTo(1);
  }

  private Outcome runScript(String script) throws Exception {
    Path log = directory.resolve("output.log");
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-ec", script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("ROOT", System.getProperty("tarnwell.root"));
    Process process = builder.start();
    try {
      assertThat(process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES)).as("script finished").isTrue();
      return new Outcome(process.exitValue(), Files.readString(log));
    } finally {
      process.destroyForcibly();
    }
  }
}
