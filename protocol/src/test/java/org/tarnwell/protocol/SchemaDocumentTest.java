package org.tarnwell.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.encoding.Shape;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.wallet.Address;

/** Keeps docs/schema.md equal to the records. */
class SchemaDocumentTest {
  private static final String COMMAND =
      "bin/mvn -q test -pl protocol -Dtest=SchemaDocumentTest -DupdateSchema";

  @Test
  void documentMatchesRecords() throws Exception {
    Path file = ProtocolTypes.getRepositoryRoot().resolve("docs/schema.md");
    String expected = createDocument(ProtocolTypes.listTypes());
    if (Boolean.getBoolean("updateSchema")) {
      Files.writeString(file, expected);
    }
    assertThat(file).as("regenerate it with: " + COMMAND).hasContent(expected);
  }

  private static String createDocument(List<Class<?>> types) {
    StringBuilder text =
        new StringBuilder(
            """
        # Schema

        Every record, union and enum of the protocol, with fields in encoding order under their JSON
        names. [encoding.md](encoding.md) gives the rules that turn these into bytes. `T?` is optional
        and `T[]` is a list. A domain is the first byte of the record's hash input.

        This page is generated from the `protocol` module by `%s`.
        """
                .formatted(COMMAND));
    Map<String, List<Class<?>>> packages =
        types.stream()
            .collect(
                Collectors.groupingBy(Class::getPackageName, TreeMap::new, Collectors.toList()));
    packages.forEach(
        (name, members) -> {
          text.append("\n## ").append(name).append('\n');
          members.forEach(type -> appendType(text, type));
        });
    return text.toString();
  }

  private static void appendType(StringBuilder text, Class<?> type) {
    text.append("\n### ").append(getTypeName(type)).append("\n\n");
    switch (Shape.getShape(type)) {
      case Shape.RecordShape record -> {
        Domain domain = type.getAnnotation(Domain.class);
        if (domain != null) {
          text.append("Domain %d.\n\n".formatted(domain.value()));
        }
        if (type == Address.class) {
          text.append("In JSON, one bech32m string.\n\n");
        }
        boolean isExtensible = record.getFields().stream().anyMatch(Shape.Field::isExtension);
        String columns =
            isExtensible
                ? "| field | type | since |\n| --- | --- | --- |\n"
                : "| field | type |\n| --- | --- |\n";
        text.append(record.getFields().isEmpty() ? "No fields.\n" : columns);
        for (Shape.Field field : record.getFields()) {
          text.append(
              "| `%s` | `%s%s` |%s\n"
                  .formatted(
                      field.name(),
                      describeShape(field.shape()),
                      field.nullable() ? "?" : "",
                      isExtensible ? " " + field.format() + " |" : ""));
        }
      }
      case Shape.UnionShape union -> {
        text.append("| tag | kind | record |\n| --- | --- | --- |\n");
        new TreeMap<>(
                union.variants().stream()
                    .collect(
                        Collectors.toMap(
                            variant -> variant.getType().getAnnotation(Tag.class).value(),
                            variant -> variant)))
            .forEach(
                (tag, variant) ->
                    text.append(
                        "| %d | `%s` | `%s` |\n"
                            .formatted(tag, variant.getKind(), describeShape(variant))));
      }
      case Shape.EnumShape enumeration -> {
        text.append("| ordinal | name |\n| --- | --- |\n");
        for (int ordinal = 0; ordinal < enumeration.names().size(); ordinal++) {
          text.append("| %d | `%s` |\n".formatted(ordinal, enumeration.names().get(ordinal)));
        }
      }
      default -> throw new AssertionError(type);
    }
  }

  private static String describeShape(Shape shape) {
    return switch (shape) {
      case Shape.Scalar scalar -> scalar.name().toLowerCase(Locale.ROOT);
      case Shape.ListShape list -> describeShape(list.item()) + "[]";
      case Shape.MapShape map -> "map of " + describeShape(map.value());
      case Shape.RecordShape record -> getTypeName(record.getType());
      case Shape.UnionShape union -> getTypeName(union.type());
      case Shape.EnumShape enumeration -> getTypeName(enumeration.type());
    };
  }

  private static String getTypeName(Class<?> type) {
    return type.getCanonicalName().substring(type.getPackageName().length() + 1);
  }
}
