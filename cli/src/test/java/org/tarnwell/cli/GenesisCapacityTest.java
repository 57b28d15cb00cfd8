package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.chain.OperatorClass;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.settlement.Genesis;

class GenesisCapacityTest {
  @TempDir Path directory;

  private CommandRun runGenesis(String options) {
    String common =
        "genesis --quorum-size=3 --chain-host=chain.invalid"
            + " --operator-hosts=a.invalid,b.invalid,c.invalid,d.invalid ";
    return CommandRun.runMain(
        Stream.concat(Stream.of((common + options).split(" ")), Stream.of("--dir", directory))
            .toArray());
  }

  @Test
  void writesThePolicyAndTheOperatorsClasses() throws IOException {
    runGenesis("--capacity-classes=10:20,30:40 --operator-classes=0,0,1,0").requireSuccess();
    Genesis genesis =
        Json.readValue(
            Genesis.class,
            Files.readAllBytes(directory.resolve("chain").resolve(ClusterBuilder.GENESIS_FILE)));
    assertThat(genesis.capacity())
        .isEqualTo(
            new CapacitySettings(
                new CapacityPolicy(List.of(new Load(10, 20), new Load(30, 40)), 32, 30),
                List.of(new OperatorClass(genesis.operators().get(2).key(), 1)),
                List.of()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "--operator-classes=0,0,0,0; --capacity-classes is required",
        "--capacity-classes=1:1,2:2; each of the 4 --operator-hosts",
        "--capacity-classes=1:1,2:2 --operator-classes=0,0,2,0; within 0..1",
        "--capacity-classes=5:5,4:9 --operator-classes=0,0,0,0; as much as the class before it",
        "--capacity-classes=4k:5 --operator-classes=0,0,0,0; expected RATE:COUNT",
        "--capacity-classes=1:1 --min-pool-size=1 --operator-classes=0,0,0,0; minPoolSize=1"
      })
  void refusesInvalidOptionsAndWritesNothing(String options, String expectedMessage) {
    CommandRun run = runGenesis(options);
    assertThat(run.exitCode()).isNotZero();
    assertThat(run.toString()).contains(expectedMessage);
    assertThat(directory).isEmptyDirectory();
  }
}
