package org.tarnwell.server.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  @ParameterizedTest
  @ValueSource(strings = {"", " "})
  void emptyDataDirectoryIsRefused(String directory) {
    assertThatThrownBy(() -> new NodeConfig(1, "n.json", "n.key", directory, "1", "2", null, null))
        .hasMessageContaining("data_directory");
    assertThatThrownBy(() -> new ChainConfig(1, "g.json", "c.key", directory, "1"))
        .hasMessageContaining("data_directory");
  }
}
