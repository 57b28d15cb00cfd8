package org.tarnwell.cli.gateway;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tarnwell.server.http.ApiException;

/**
 * One route of the gateway, from which it is both served and documented.
 *
 * @param route the method and the path template, then the optional query parameters after a ?
 * @param bodyType null if the request has no body
 * @param handler may block
 */
record Operation(
    String id,
    String route,
    String summary,
    @Nullable Class<? extends Record> bodyType,
    Class<? extends Record> responseType,
    Function<Input, Record> handler) {
  static final String KEY_HEADER = "Idempotency-Key";
  private static final Pattern PATH_PARAMETER = Pattern.compile("\\{(\\w+)}");

  /** A request, whose parameters include the Idempotency-Key if the operation needs one. */
  record Input(Map<String, String> parameters, @Nullable Record body) {
    <T> T parseParameter(String name, Function<String, T> parser) {
      String text = Objects.requireNonNull(parameters.get(name), name);
      return ApiException.parseInput(name, () -> parser.apply(text));
    }

    <T> T parseParameter(String name, Function<String, T> parser, T defaultValue) {
      return parameters.containsKey(name) ? parseParameter(name, parser) : defaultValue;
    }

    <T> @Nullable T findParameter(String name, Function<String, T> parser) {
      return parameters.containsKey(name) ? parseParameter(name, parser) : null;
    }

    UUID getRequestId() {
      return parseParameter(KEY_HEADER, IdempotencyKeys::parseKey);
    }

    String describeClientIds() {
      return parseParameter(KEY_HEADER, IdempotencyKeys::describeClientIds);
    }

    List<UUID> listIdAliases() {
      return parseParameter(KEY_HEADER, IdempotencyKeys::listAliases);
    }

    <T> T getBody(Class<T> type) {
      return type.cast(Objects.requireNonNull(body));
    }
  }

  String getMethod() {
    return splitRoute().get(0);
  }

  String getPath() {
    return splitRoute().get(1);
  }

  List<String> listPathParameters() {
    return PATH_PARAMETER.matcher(getPath()).results().map(match -> match.group(1)).toList();
  }

  List<String> listQueryParameters() {
    List<String> parts = splitRoute();
    return parts.subList(2, parts.size());
  }

  boolean needsIdempotencyKey() {
    return responseType == Messages.Outcome.class;
  }

  private List<String> splitRoute() {
    return List.of(route.split("[ ?&]", -1));
  }
}
