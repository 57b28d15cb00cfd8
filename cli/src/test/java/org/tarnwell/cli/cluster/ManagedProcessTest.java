package org.tarnwell.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManagedProcessTest {
  @TempDir Path directory;

  private ManagedProcess createProcess(String... command) throws IOException {
    String url = "http://127.0.0.1:" + PortReservations.reservePorts(directory, 1).getFirst();
    return new ManagedProcess("test process", new ProcessFiles(directory), url, List.of(command));
  }

  @Test
  void anotherHandleStopsThePausedProcess() throws Exception {
    ManagedProcess process = createProcess("sleep", "600");
    try {
      process.startProcess();
      long pid = process.findPid().orElseThrow();
      process.startProcess();
      assertThat(process.findPid()).hasValue(pid);
      process.pauseProcess();
      createProcess("false").stopProcess();
      assertThat(process.findPid()).isEmpty();
    } finally {
      process.killProcess();
    }
  }

  @Test
  void reusedPidIsNotTakenForTheProcess() throws Exception {
    ManagedProcess process = createProcess("sleep", "600");
    process.startProcess();
    Path pidFile = process.getFiles().getPidFile();
    String identity = Files.readString(pidFile);
    try {
      Files.writeString(pidFile, identity.replaceFirst(" [0-9]+ ", " 1 "));
      assertThat(process.findPid()).isEmpty();
    } finally {
      Files.writeString(pidFile, identity);
      process.killProcess();
    }
  }

  @Test
  void readinessWaitFailsWithTheLogOfAnExitedProcess() throws Exception {
    ManagedProcess process = createProcess("sh", "-c", "echo 'disk is full'; exit 1");
    assertThatThrownBy(
            () -> {
              process.startProcess();
              LocalCluster.waitUntilReady(List.of(process), Duration.ofHours(1));
            })
        .hasMessageContaining("has exited")
        .hasMessageContaining("disk is full");
  }

  @Test
  void reservationsOfDifferentDirectoriesAreDisjoint(@TempDir Path otherDirectory)
      throws IOException {
    List<Integer> ports = PortReservations.reservePorts(directory, 1500);
    String[] ephemeralRange =
        Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
            .getFirst()
            .split("\t", -1);
    assertThat(ports)
        .hasSize(1500)
        .doesNotHaveDuplicates()
        .allMatch(
            port ->
                port < Integer.parseInt(ephemeralRange[0])
                    || port > Integer.parseInt(ephemeralRange[1]));
    assertThat(PortReservations.reservePorts(otherDirectory, 1500))
        .doesNotContainAnyElementsOf(ports);
  }
}
