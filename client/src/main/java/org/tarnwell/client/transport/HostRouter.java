package org.tarnwell.client.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.URL;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one of a host name's addresses where the JDK's client would fail: that connects only to a
 * name's first address, and refuses the underscores of container and service names. Thread-safe.
 */
final class HostRouter {
  private static final Pattern LITERAL_HOST = Pattern.compile("[0-9.]+|\\[.*]");

  /** A route to an address is chosen again after this time, so that it follows the name. */
  private static final int ADDRESS_LIFETIME_SECONDS = 30;

  @FunctionalInterface
  interface Resolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  /** How to reach one origin: by connector, or by the JDK's client if that is null. */
  record Route(@Nullable AddressConnector connector) {}

  private final HttpClient client;
  private final Resolver resolver;
  private final CompletableFuture<Route> defaultRoute;
  private final Map<String, CompletableFuture<Route>> routesByOrigin = new ConcurrentHashMap<>();

  HostRouter(HttpClient client, Resolver resolver) {
    this.client = client;
    this.resolver = resolver;
    defaultRoute = CompletableFuture.completedFuture(new Route(null));
  }

  CompletableFuture<Route> findRoute(URI uri) {
    if (uri.getHost() != null && LITERAL_HOST.matcher(uri.getHost()).matches()) {
      return defaultRoute;
    }
    return routesByOrigin.computeIfAbsent(
        getOrigin(uri),
        _ -> CompletableFuture.supplyAsync(() -> selectRoute(uri), Thread::startVirtualThread));
  }

  /** Makes the next exchange with the origin of uri choose its address again. */
  void forgetRoute(URI uri) {
    routesByOrigin.remove(getOrigin(uri));
  }

  private static String getOrigin(URI uri) {
    return uri.getScheme() + "://" + uri.getRawAuthority();
  }

  private Route selectRoute(URI uri) {
    boolean isSecure = "https".equals(uri.getScheme());
    boolean isNameUsable = uri.getHost() != null;
    if (isNameUsable ? usesProxy(uri) : isSecure) {
      return defaultRoute.join();
    }
    try {
      URL url = uri.toURL();
      int port = url.getPort() < 0 ? url.getDefaultPort() : url.getPort();
      List<InetAddress> addresses = List.of(resolver.resolveHost(url.getHost()));
      InetAddress address = HostAddresses.selectAddress(addresses, port);
      if (isNameUsable && address.equals(addresses.getFirst())) {
        return defaultRoute.join();
      }
      CompletableFuture.delayedExecutor(ADDRESS_LIFETIME_SECONDS, TimeUnit.SECONDS, Runnable::run)
          .execute(() -> forgetRoute(uri));
      return new Route(new AddressConnector(address, port, client));
    } catch (IOException exception) {
      throw new CompletionException(exception);
    }
  }

  private boolean usesProxy(URI uri) {
    ProxySelector selector = client.proxy().orElseGet(ProxySelector::getDefault);
    return selector != null
        && selector.select(uri).stream().anyMatch(proxy -> proxy.type() != Proxy.Type.DIRECT);
  }
}
