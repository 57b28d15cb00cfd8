package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.OpenApiDocument.MAPPER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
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
import org.tarnwell.protocol.encoding.Shape;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.server.admin.AdminStatus;
import org.tarnwell.server.chain.BaseResult;
import org.tarnwell.server.chain.ChainRuntime;
import org.tarnwell.server.chain.DeclarationResult;
import org.tarnwell.server.chain.Overview;
import org.tarnwell.server.chain.Reachability;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.http.Liveness;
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
  private final Map<String, Object> schemas = new TreeMap<>();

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
        .forEach(type -> describeShape(Shape.getShape(type)));
    ObjectNode expected = (ObjectNode) OpenApiDocument.ROOT.deepCopy();
    expected.withObject("/components").set("schemas", MAPPER.valueToTree(schemas));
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

  private Object describeShape(Shape shape) {
    return switch (shape) {
      case Shape.Scalar scalar -> describeScalar(scalar);
      case Shape.ListShape list ->
          createObject("type", "array", "items", describeShape(list.item()));
      case Shape.EnumShape constants ->
          defineSchema(
              formatName(constants.type()),
              () -> createObject("type", "string", "enum", constants.names()));
      case Shape.UnionShape union ->
          defineSchema(formatName(union.type()), () -> describeUnion(union));
      case Shape.RecordShape record when record.getType() == Address.class ->
          defineSchema("Address", () -> createObject("type", "string", "description", "bech32m"));
      case Shape.RecordShape record -> describeRecord(record, false);
      case Shape.MapShape _ -> throw new IllegalArgumentException("no API record has a map");
    };
  }

  /** Without a discriminator, generated clients try each variant, and drop the others' fields. */
  private Object describeUnion(Shape.UnionShape union) {
    Map<String, Object> mapping = new LinkedHashMap<>();
    List<Object> variants = new ArrayList<>();
    for (Shape.RecordShape variant : union.variants()) {
      Map<Object, Object> reference = describeRecord(variant, true);
      variants.add(reference);
      mapping.put(variant.getKind(), reference.get("$ref"));
    }
    return createObject(
        "oneOf",
        variants,
        "discriminator",
        createObject("propertyName", "kind", "mapping", mapping));
  }

  private Map<Object, Object> describeRecord(Shape.RecordShape record, boolean variant) {
    return defineSchema(
        formatName(record.getType()) + (variant ? ".Variant" : ""),
        () -> {
          Map<String, Object> properties = new LinkedHashMap<>();
          List<String> required = new ArrayList<>();
          if (variant) {
            properties.put(
                "kind", createObject("type", "string", "enum", List.of(record.getKind())));
            required.add("kind");
          }
          for (Shape.Field field : record.getFields()) {
            properties.put(field.name(), describeShape(field.shape()));
            if (!field.isOptional()) {
              required.add(field.name());
            }
          }
          return createObject(
              "type",
              "object",
              "required",
              required,
              "properties",
              properties,
              "additionalProperties",
              false);
        });
  }

  private Object describeScalar(Shape.Scalar scalar) {
    return switch (scalar) {
      case BOOLEAN -> createObject("type", "boolean");
      case INT -> createObject("type", "integer");
      case STRING -> createObject("type", "string");
      case LONG -> defineText("Int64", "-?[0-9]{1,19}");
      case UUID -> defineText("Uuid", "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
      case BYTES -> defineText("Bytes", "([0-9a-f]{2})*");
      case HASH -> defineText("Hash", "[0-9a-f]{64}");
      case PUBLIC_KEY -> defineText("PublicKey", "[0-9a-f]{64}");
      case SIGNATURE -> defineText("Signature", "[0-9a-f]{128}");
      default -> throw new IllegalArgumentException("no API record has scalar=" + scalar);
    };
  }

  private Object defineText(String name, String pattern) {
    return defineSchema(name, () -> createObject("type", "string", "pattern", "^" + pattern + "$"));
  }

  private Map<Object, Object> defineSchema(String name, Supplier<Object> definition) {
    if (schemas.putIfAbsent(name, "") == null) {
      schemas.put(name, definition.get());
    }
    return createObject("$ref", "#/components/schemas/" + name);
  }

  private static String formatName(Class<?> type) {
    return type.getCanonicalName().substring(type.getPackageName().length() + 1);
  }

  private static Map<Object, Object> createObject(Object... namesAndValues) {
    Map<Object, Object> object = new LinkedHashMap<>();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      object.put(namesAndValues[index], namesAndValues[index + 1]);
    }
    return object;
  }
}
