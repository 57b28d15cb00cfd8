package org.tarnwell.server.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;

/** Maps a method and a path template, such as {@code /v1/ledgers/{ledger}}, to a handler. */
public final class Router {
  private record Route(
      String method, String template, List<String> segments, Consumer<Exchange> handler) {}

  private final List<Route> routes = new ArrayList<>();
  private Consumer<Exchange> fallback =
      exchange -> {
        throw createNotFound(exchange);
      };

  public void addRoute(String method, String template, Consumer<Exchange> handler) {
    routes.add(new Route(method, template, splitPath(template), handler));
  }

  /** Handles the GET requests that match no route. */
  public void setFallback(Consumer<Exchange> handler) {
    fallback = handler;
  }

  /** Returns "METHOD template" for each route. */
  public List<String> listRoutes() {
    return routes.stream().map(route -> route.method() + " " + route.template()).toList();
  }

  public static ApiException createNotFound(Exchange exchange) {
    return new ApiException(ProblemCode.NOT_FOUND, "no route for path=" + exchange.getPath());
  }

  public void dispatchExchange(Exchange exchange) {
    List<String> segments = splitPath(exchange.getPath());
    for (Route route : routes) {
      Map<String, String> parameters = matchPath(route.segments(), segments);
      if (parameters == null) {
        continue;
      }
      // Every path has one method.
      if (!route.method().equals(exchange.getMethod())) {
        exchange.setHeader("allow", route.method().equals("GET") ? "GET, HEAD" : route.method());
        throw new ApiException(
            ProblemCode.MALFORMED,
            405,
            "method=" + exchange.getMethod() + " is not allowed; expected " + route.method());
      }
      exchange.setPathParameters(parameters);
      route.handler().accept(exchange);
      return;
    }
    if (exchange.getMethod().equals("GET")) {
      fallback.accept(exchange);
    } else {
      throw createNotFound(exchange);
    }
  }

  private static @Nullable Map<String, String> matchPath(
      List<String> template, List<String> segments) {
    if (template.size() != segments.size()) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < template.size(); index++) {
      String expected = template.get(index);
      if (expected.startsWith("{")) {
        parameters.put(expected.substring(1, expected.length() - 1), segments.get(index));
      } else if (!expected.equals(segments.get(index))) {
        return null;
      }
    }
    return parameters;
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("/", -1));
  }
}
