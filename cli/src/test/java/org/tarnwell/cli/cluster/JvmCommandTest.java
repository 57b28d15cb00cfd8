package org.tarnwell.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmCommandTest {
  @Test
  void largeNodesWithSpareCoresGetTheSharedCompilerOptionsAndAParallelCollector() {
    assertThat(JvmCommand.createSharedHostFlags(8, 16, 128 << 10, 50_000, 30_000))
        .contains("-XX:+UseParallelGC", "-Xmn768m", "-Dtarnwell.optimizerNiceness=19")
        .anyMatch(flag -> flag.endsWith("/shared-compiler.options"))
        .doesNotContainAnyElementsOf(NodeJvmOptions.LIGHT_COMPILER_OPTIONS);
  }

  @Test
  void youngGenerationsTakeAtMostAnEighthOfTheMemory() {
    assertThat(JvmCommand.createSharedHostFlags(8, 16, 8 << 10, 50_000, 30_000))
        .contains("-Xmn128m");
  }

  @Test
  void smallNodesAndNodesWithoutSpareCoresGetTheLightCompilerAndTouchNoMemory() {
    assertThat(JvmCommand.createSharedHostFlags(8, 16, 128 << 10, 1000, 1000))
        .containsAll(NodeJvmOptions.LIGHT_COMPILER_OPTIONS)
        .doesNotContain("-XX:+AlwaysPreTouch");
    assertThat(JvmCommand.createSharedHostFlags(8, 15, 128 << 10, 50_000, 30_000))
        .containsAll(NodeJvmOptions.LIGHT_COMPILER_OPTIONS)
        .contains("-Xmn256m")
        .doesNotContain("-XX:+AlwaysPreTouch");
  }

  @Test
  void nodesOfADenseHostGetNoOptimizingCompilerAndNoFixedYoungGeneration() {
    assertThat(JvmCommand.createSharedHostFlags(17, 16, 128 << 10, 50_000, 30_000))
        .contains("-XX:TieredStopAtLevel=1")
        .noneMatch(flag -> flag.startsWith("-Xmn"));
  }

  @Test
  void nodesOfADenseHostCompileOnlyWhatTheyCall() {
    assertThat(JvmCommand.createSharedHostFlags(17, 16, 128 << 10, 50_000, 30_000))
        .filteredOn(flag -> flag.endsWith("AOTCompileEagerly"))
        .last()
        .isEqualTo("-XX:-AOTCompileEagerly");
  }
}
