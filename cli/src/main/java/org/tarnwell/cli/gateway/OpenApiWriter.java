package org.tarnwell.cli.gateway;

import static org.tarnwell.server.http.OpenApiSchemas.createObject;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.http.OpenApiSchemas;
import org.tarnwell.server.http.ProblemDocument;

/** Describes the gateway's operations in OpenAPI 3.0, which most generators of clients accept. */
final class OpenApiWriter {
  private static final String JSON = "application/json";
  private static final Map<String, String> PARAMETER_DESCRIPTIONS =
      Map.of(
          "wallet", "The id of a wallet of this gateway, such as 0.alice.",
          "payer", "The address of the wallet that has paid, or has given the grant or hold.",
          "id", "The id of the payment, grant or hold.",
          "after", "The sequence number of the last entry to skip. Default 0.",
          "from", "The first date in UTC, or a time with its offset. Default: the start.",
          "to", "The last date in UTC, or a time, which is excluded. Default: now.",
          "limit", "The size of the page, from 1 to 1000. Default 100.",
          "cursor", "That of the preceding page. Default: the start.",
          "Idempotency-Key", "Names this request within its wallet. A repeat applies it once.");

  private final OpenApiSchemas schemas = new OpenApiSchemas(Class::getSimpleName, false);

  private OpenApiWriter() {}

  static String writeDocument(List<Operation> operations, int port) {
    OpenApiWriter writer = new OpenApiWriter();
    Map<String, Object> paths = new LinkedHashMap<>();
    for (Operation operation : operations) {
      paths.put(
          operation.getPath(),
          createObject(
              operation.getMethod().toLowerCase(Locale.ROOT), writer.describeOperation(operation)));
    }
    Map<String, Object> document = createObject("openapi", "3.0.3");
    document.put("info", createObject("title", "Tarnwell gateway", "version", "1"));
    document.put("servers", List.of(createObject("url", "http://127.0.0.1:" + port)));
    document.put("security", List.of(createObject("token", List.of())));
    document.put("paths", paths);
    Object token = createObject("token", createObject("type", "http", "scheme", "bearer"));
    document.put(
        "components",
        createObject("securitySchemes", token, "schemas", writer.schemas.getSchemas()));
    return Json.writeIndented(document);
  }

  private Object describeOperation(Operation operation) {
    List<Object> parameters = new ArrayList<>();
    operation.listPathParameters().forEach(name -> parameters.add(describeParameter(name, "path")));
    operation
        .listQueryParameters()
        .forEach(name -> parameters.add(describeParameter(name, "query")));
    Map<String, Object> responses =
        createObject("200", describeResponse("Success.", JSON, operation.responseType()));
    if (operation.needsIdempotencyKey()) {
      parameters.add(describeParameter(Operation.KEY_HEADER, "header"));
      responses.put(
          "" + GatewayApi.NOT_COMPLETED_STATUS,
          describeResponse("A final status other than completed.", JSON, operation.responseType()));
    }
    responses.put(
        "default",
        describeResponse(
            "An error. If it is retryable, repeat the request unchanged.",
            ProblemDocument.MEDIA_TYPE,
            Messages.Problem.class));
    Map<String, Object> description =
        createObject("operationId", operation.id(), "summary", operation.summary());
    description.put("parameters", parameters);
    if (operation.bodyType() != null) {
      description.put(
          "requestBody",
          createObject("required", true, "content", describeContent(JSON, operation.bodyType())));
    }
    description.put("responses", responses);
    return description;
  }

  private static Object describeParameter(String name, String location) {
    Map<String, Object> parameter = createObject("name", name, "in", location);
    parameter.put("required", !location.equals("query"));
    parameter.put("description", Objects.requireNonNull(PARAMETER_DESCRIPTIONS.get(name), name));
    parameter.put(
        "schema",
        name.equals("after") || name.equals("limit")
            ? createObject("type", "integer", "format", "int64")
            : createObject("type", "string"));
    return parameter;
  }

  private Object describeResponse(String description, String mediaType, Class<?> type) {
    return createObject("description", description, "content", describeContent(mediaType, type));
  }

  private Object describeContent(String mediaType, Class<?> type) {
    return createObject(mediaType, createObject("schema", schemas.describeType(type)));
  }
}
