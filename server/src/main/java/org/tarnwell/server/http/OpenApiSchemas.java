package org.tarnwell.server.http;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.protocol.encoding.Shape;
import org.tarnwell.protocol.wallet.Address;

/** Derives the schemas of an OpenAPI document from the JSON form of records. */
public final class OpenApiSchemas {
  private final Map<String, Object> schemas = new TreeMap<>();
  private final Function<Class<?>, String> names;
  private final boolean isClosed;

  /** isClosed is whether an object may have no further properties. */
  public OpenApiSchemas(Function<Class<?>, String> names, boolean isClosed) {
    this.names = names;
    this.isClosed = isClosed;
  }

  /** Returns a reference to the schema of type, and defines all that it needs. */
  public Object describeType(Class<?> type) {
    return describeShape(Shape.getShape(type));
  }

  public Map<String, Object> getSchemas() {
    return schemas;
  }

  private Object describeShape(Shape shape) {
    return switch (shape) {
      case Shape.Scalar scalar -> describeScalar(scalar);
      case Shape.ListShape list ->
          createObject("type", "array", "items", describeShape(list.item()));
      case Shape.EnumShape constants ->
          defineSchema(
              names.apply(constants.type()),
              () -> createObject("type", "string", "enum", constants.names()));
      case Shape.UnionShape union ->
          defineSchema(names.apply(union.type()), () -> describeUnion(union));
      case Shape.RecordShape record when record.getType() == Address.class ->
          defineSchema("Address", () -> createObject("type", "string", "description", "bech32m"));
      case Shape.RecordShape record when record.getType() == JsonNumber.class ->
          createObject("type", "integer", "format", "int64");
      case Shape.RecordShape record -> describeRecord(record, false);
      case Shape.MapShape _ -> throw new IllegalArgumentException("no API record has a map");
    };
  }

  /** Without a discriminator, generated clients try each variant, and drop the others' fields. */
  private Object describeUnion(Shape.UnionShape union) {
    Map<String, Object> mapping = new LinkedHashMap<>();
    List<Object> variants = new ArrayList<>();
    for (Shape.RecordShape variant : union.variants()) {
      Map<String, Object> reference = describeRecord(variant, true);
      variants.add(reference);
      mapping.put(variant.getKind(), Objects.requireNonNull(reference.get("$ref")));
    }
    return createObject(
        "oneOf",
        variants,
        "discriminator",
        createObject("propertyName", "kind", "mapping", mapping));
  }

  private Map<String, Object> describeRecord(Shape.RecordShape record, boolean variant) {
    return defineSchema(
        names.apply(record.getType()) + (variant ? ".Variant" : ""),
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
          Map<String, Object> schema =
              createObject("type", "object", "required", required, "properties", properties);
          if (isClosed) {
            schema.put("additionalProperties", false);
          }
          return schema;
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

  private Map<String, Object> defineSchema(String name, Supplier<Object> definition) {
    if (schemas.putIfAbsent(name, "") == null) {
      schemas.put(name, definition.get());
    }
    return createObject("$ref", "#/components/schemas/" + name);
  }

  /** Returns a mutable JSON object that keeps the order of its properties. */
  public static Map<String, Object> createObject(Object... namesAndValues) {
    Map<String, Object> object = new LinkedHashMap<>();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      object.put((String) namesAndValues[index], namesAndValues[index + 1]);
    }
    return object;
  }
}
