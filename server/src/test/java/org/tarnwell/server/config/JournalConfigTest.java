package org.tarnwell.server.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.encoding.Json;

class JournalConfigTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ,"journal_directory": "data/journal" | must be outside data_directory
          ,"journal_directory": "./data" | must be outside data_directory
          ,"journal_directory": " " | must not be empty
          ,"journal_directory": "j", "journal_etcd": {"endpoints": ["http://a:1"]} | exclude each other
          ,"journal_etcd": {"endpoints": []} | must not be empty
          ,"journal_etcd": {"endpoints": ["a:2379"]} | must be https://HOST:PORT
          ,"journal_etcd": {"endpoints": ["https://a:1/v3"]} | must be https://HOST:PORT
          ,"journal_etcd": {"endpoints": ["http://a:1"], "certificate_authority_file": "c"} | must be https
          """)
  void invalidJournalIsRefused(String properties, String expectedMessage) {
    String config =
        """
        {"version": 1, "genesis_file": "g", "key_file": "k", "data_directory": "data", "listen": "1"%s}"""
            .formatted(properties);
    assertThatThrownBy(() -> Json.readValue(ChainConfig.class, config))
        .hasMessageContaining(expectedMessage);
  }
}
