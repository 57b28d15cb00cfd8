package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.OpenApiDocument.MAPPER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.api.NodeHealth;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.chain.SignedCheckpoint;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.server.admin.AdminStatus;
import org.tarnwell.server.chain.BaseResult;
import org.tarnwell.server.chain.ChainRuntime;
import org.tarnwell.server.chain.DeclarationResult;
import org.tarnwell.server.chain.Overview;
import org.tarnwell.server.chain.Reachability;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.http.Liveness;
import org.tarnwell.server.http.OpenApiSchemas;
import org.tarnwell.server.http.ProblemDocument;
import org.tarnwell.server.journal.BlockJournal;
import org.tarnwell.server.journal.Journals;
import org.tarnwell.server.runtime.ConfigFiles;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.storage.RocksStore;
import tools.jackson.core.util.DefaultIndenter;
import tools.jackson.core.util.DefaultPrettyPrinter;
import tools.jackson.databind.node.ObjectNode;

/**
 * Holds the routes and schemas of docs/openapi.json to the code. -DupdateSchema rewrites the
 * schemas.
 */
class OpenApiTest {
  private final OpenApiSchemas schemas =
      new OpenApiSchemas(
          type -> type.getCanonicalName().substring(type.getPackageName().length() + 1), true);

  @Test
  void documentsExactlyTheRoutes(@TempDir Path directory) throws Exception {
    try (ServerFixture fixture = new ServerFixture(directory, 10_000);
        CoreLoop loop = new CoreLoop();
        RocksStore store =
            new RocksStore(directory.resolve("store"), ResourceLimits.DEFAULTS, loop)) {
      fixture.startNode();
      assertThat(fixture.runtime.listRoutes())
          .containsExactlyInAnyOrderElementsOf(OpenApiDocument.listOperations("node").keySet());
      Path file = directory.resolve("chain.json");
      ChainConfig config = ConfigFiles.readJson(ChainConfig.class, file);
      try (BlockJournal journal = Journals.openJournal(file, config)) {
        assertThat(new ChainRuntime(loop, file, config, store, journal).listRoutes())
            .containsExactlyInAnyOrderElementsOf(OpenApiDocument.listOperations("chain").keySet());
      }
    }
  }

  @Test
  void schemasMatchTheRecords() throws IOException {
    Stream.of(
            Batch.class,
            Batch.Item.class,
            SignedFact.class,
            BlockPage.class,
            BaseResult.class,
            HeldUpdate.class,
            SignedCheckpoint.class,
            SignedExtractPage.class,
            ProblemDocument.class,
            Liveness.class,
            AdminStatus.class,
            NodeHealth.class,
            Reachability.class,
            CapacityStatus.class,
            DeclarationResult.class,
            Overview.class)
        .forEach(schemas::describeType);
    ObjectNode expected = (ObjectNode) OpenApiDocument.ROOT.deepCopy();
    expected.withObject("/components").set("schemas", MAPPER.valueToTree(schemas.getSchemas()));
    if (System.getProperty("updateSchema") != null) {
      Files.writeString(
          OpenApiDocument.FILE,
          MAPPER
                  .writer()
                  .with(
                      new DefaultPrettyPrinter().withObjectIndenter(new DefaultIndenter(" ", "\n")))
                  .writeValueAsString(expected)
              + "\n");
    } else {
      assertThat(OpenApiDocument.ROOT.equals(expected))
          .as(
              "schemas are current; run bin/mvn test -pl server -am -Dtest=OpenApiTest -DupdateSchema")
          .isTrue();
    }
  }

  @Test
  void schemaCheckRefusesWrongTypesAndProperties() {
    var schema = OpenApiDocument.ROOT.at("/components/schemas/Liveness");
    assertThat(
            Stream.of(
                    "{\"chain_height\":\"1\"}",
                    "{\"chain_height\":1}",
                    "{}",
                    "{\"chain_height\":\"1\",\"extra\":1}")
                .map(text -> OpenApiDocument.matchesSchema(schema, MAPPER.readTree(text))))
        .containsExactly(true, false, false, false);
  }
}
