package org.tarnwell.lab.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacementTest {
  private static final List<String> HOSTS = List.of("large", "medium", "small", "other");
  private static final double[] CORES = {0.5, 0.25, 2};

  private static List<String> listOperatorHosts(Placement placement) {
    return placement.assignPorts(1000).nodes().stream()
        .map(node -> node.api().split(":", -1)[0])
        .toList();
  }

  @Test
  void givesFirstHostTheBusiestOperator(@TempDir Path directory) throws IOException {
    Placement placement = Placement.assignOperators(HOSTS, CORES, List.of(), true);
    assertThat(listOperatorHosts(placement)).containsExactly("medium", "small", "large");
    placement.writeTable(directory);
    assertThat(Files.readAllLines(directory.resolve(Placement.TABLE_FILE)))
        .containsExactly(
            "host\tprocess\texpected_cores\tmachine_cores",
            "large\t2\t2.000\t-",
            "medium\t0\t0.500\t-",
            "small\t1\t0.250\t-",
            "other\tchain\t-\t-");
  }

  @Test
  void givesFirstHostsTheOperatorsOfTheLargestMachines() {
    assertThat(listOperatorHosts(Placement.assignOperators(HOSTS, CORES, List.of(1, 8, 1), true)))
        .containsExactly("small", "large", "medium");
  }

  @Test
  void separatesParticipantsOfOneLedgerWithoutChangingMachineSizes() {
    List<String> hosts = List.of("large", "a", "a", "b", "b", "c", "c", "chain");
    List<List<Integer>> quorums =
        List.of(List.of(1), List.of(2), List.of(3), List.of(4), List.of(5), List.of(6), List.of(0));
    Placement placement =
        Placement.assignOperators(hosts, new double[7], List.of(8, 1, 1, 1, 1, 1, 1), false);
    assertThat(placement.countColocatedQuorums(quorums)).isEqualTo(3);
    List<String> separated = listOperatorHosts(placement.separateQuorums(quorums));
    assertThat(separated).containsExactlyInAnyOrderElementsOf(hosts.subList(0, 7));
    assertThat(separated.getFirst()).isEqualTo("large");
    for (int ledger = 0; ledger < quorums.size(); ledger++) {
      assertThat(separated.get(ledger)).isNotEqualTo(separated.get(quorums.get(ledger).getFirst()));
    }
  }

  @Test
  void keepsIndexOrderWithoutByLoad() {
    assertThat(listOperatorHosts(Placement.assignOperators(HOSTS, CORES, List.of(), false)))
        .containsExactly("large", "medium", "small");
  }
}
