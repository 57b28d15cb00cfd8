package org.tarnwell.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeJvmOptionsTest {
  @ParameterizedTest
  @CsvSource({"1,256,128", "2,8192,4096", "8,1024,512", "64,262144,30720"})
  void jvmAcceptsTheOptionsAndTheHeapFitsTheMemory(int coreCount, long memoryMib, long maxHeapMib)
      throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(NodeJvmOptions.listOptions(coreCount, memoryMib));
    command.addAll(List.of("-XX:-AlwaysPreTouch", "-XX:+PrintCommandLineFlags", "-version"));
    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(jvm.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(jvm.waitFor()).as(output).isZero();
    assertThat(output).contains("-XX:MaxHeapSize=" + (maxHeapMib << 20), "-XX:+UseCompressedOops");
  }

  @ParameterizedTest
  @CsvSource({
    "1,256,128,42",
    "1,4096,512,48",
    "2,8192,512,48",
    "4,16384,1536,512",
    "8,32768,3072,1024",
    "64,262144,3072,1024",
    "64,4096,512,170"
  })
  void initialHeapFollowsTheCoresWithinTheMemory(
      int coreCount, long memoryMib, long initialMib, long youngMib) {
    assertThat(NodeJvmOptions.listOptions(coreCount, memoryMib))
        .contains("-Xms" + initialMib + "m", "-Xmn" + youngMib + "m");
  }
}
