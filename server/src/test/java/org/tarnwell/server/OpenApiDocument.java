package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Checks responses against docs/openapi.json. It implements the schema keywords that the file uses.
 */
final class OpenApiDocument {
  static final JsonMapper MAPPER = new JsonMapper();
  static final Path FILE = Path.of(System.getProperty("tarnwell.root"), "docs", "openapi.json");
  static final JsonNode ROOT = MAPPER.readTree(FILE.toFile());

  private OpenApiDocument() {}

  /** Returns the operations of "node" or "chain", keyed by "METHOD template". */
  static Map<String, JsonNode> listOperations(String process) {
    Map<String, JsonNode> operations = new TreeMap<>();
    ROOT.get("paths")
        .forEachEntry(
            (path, methods) ->
                methods.forEachEntry(
                    (method, operation) -> {
                      if (operation
                          .get("tags")
                          .valueStream()
                          .anyMatch(tag -> tag.asString().equals(process))) {
                        operations.put(method.toUpperCase(Locale.ROOT) + " " + path, operation);
                      }
                    }));
    return operations;
  }

  static void checkResponse(String process, HttpResponse<byte[]> response) {
    String request = response.request().method() + " " + response.uri().getRawPath();
    JsonNode documented =
        listOperations(process).entrySet().stream()
            .filter(entry -> request.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]*")))
            .map(entry -> entry.getValue().get("responses"))
            .findFirst()
            .map(
                responses ->
                    responses.path(
                        response.statusCode() < 400 ? "" + response.statusCode() : "default"))
            .orElse(
                response.statusCode() < 400
                    ? MAPPER.missingNode()
                    : ROOT.at("/components/responses/Problem"));
    assertThat(documented.isMissingNode())
        .as("%s has undocumented status=%d", request, response.statusCode())
        .isFalse();
    String mediaType = response.headers().firstValue("content-type").orElse("").split(";")[0];
    JsonNode content = resolveReference(documented).path("content");
    assertThat(mediaType.isEmpty() ? content.isMissingNode() : content.has(mediaType))
        .as("%s documents media type=%s", request, mediaType)
        .isTrue();
    if (mediaType.endsWith("json")) {
      new String(response.body(), StandardCharsets.UTF_8)
          .lines()
          .forEach(
              line ->
                  assertThat(
                          matchesSchema(
                              content.get(mediaType).get("schema"), MAPPER.readTree(line)))
                      .as("%s: %s matches its schema", request, line)
                      .isTrue());
    }
  }

  private static JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? ROOT.requiredAt(node.get("$ref").asString().substring(1)) : node;
  }

  static boolean matchesSchema(JsonNode reference, JsonNode value) {
    JsonNode schema = resolveReference(reference);
    if (schema.has("oneOf")) {
      return schema
              .get("oneOf")
              .valueStream()
              .filter(variant -> matchesSchema(variant, value))
              .count()
          == 1;
    }
    if (schema.has("enum")) {
      return schema.get("enum").valueStream().anyMatch(value::equals);
    }
    return switch (schema.get("type").asString()) {
      case "boolean" -> value.isBoolean();
      case "integer" -> value.isInt();
      case "string" ->
          value.isString()
              && (!schema.has("pattern")
                  || value.asString().matches(schema.get("pattern").asString()));
      case "array" ->
          value.isArray()
              && value.valueStream().allMatch(item -> matchesSchema(schema.get("items"), item));
      default ->
          value.isObject()
              && schema.get("required").valueStream().allMatch(name -> value.has(name.asString()))
              && value
                  .propertyStream()
                  .allMatch(
                      entry ->
                          schema.get("properties").has(entry.getKey())
                              && matchesSchema(
                                  schema.get("properties").get(entry.getKey()), entry.getValue()));
    };
  }
}
