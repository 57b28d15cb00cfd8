package org.tarnwell.client;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides which node URLs may be contacted. Operators choose their own URLs, and must not direct a
 * client's requests at its private network.
 */
public final class NodeUrlPolicy {
  private static final Pattern URL_FORM =
      Pattern.compile("https?://([A-Za-z0-9._-]+|\\[[0-9A-Fa-f:.]+\\])(:[0-9]{1,5})?/?");

  private final String chainHost;
  private final Function<String, List<InetAddress>> resolver;

  /** In ascending order of restriction. */
  private enum Scope {
    PUBLIC,
    PRIVATE,
    RESERVED
  }

  NodeUrlPolicy(String chainUrl) {
    this(chainUrl, NodeUrlPolicy::resolveHost);
  }

  /** resolver returns no address for an unknown host, which only a proxy can then reach. */
  NodeUrlPolicy(String chainUrl, Function<String, List<InetAddress>> resolver) {
    this.chainHost = getHost(chainUrl);
    this.resolver = resolver;
  }

  /**
   * Returns which resolved addresses may be contacted: private ones only if trustedUrl is not known
   * to be public. Blocks while it resolves that URL's host.
   */
  public static Predicate<InetAddress> createAddressFilter(String trustedUrl) {
    boolean isPublic =
        resolveHost(getHost(trustedUrl)).stream()
            .map(NodeUrlPolicy::getScope)
            .distinct()
            .toList()
            .equals(List.of(Scope.PUBLIC));
    return address ->
        getScope(address) == Scope.PUBLIC || (getScope(address) == Scope.PRIVATE && !isPublic);
  }

  /** Returns whether {@link #findRefusal} is certain to need no name resolution. */
  boolean isChainHost(String nodeUrl) {
    return !URL_FORM.matcher(nodeUrl).matches() || getHost(nodeUrl).equals(chainHost);
  }

  /** Returns why nodeUrl must not be contacted, or null. Blocks while it resolves names. */
  @Nullable String findRefusal(String nodeUrl) {
    if (!URL_FORM.matcher(nodeUrl).matches()) {
      return "apiUrl is not of the form http(s)://HOST[:PORT]";
    }
    String host = getHost(nodeUrl);
    if (host.equals(chainHost)) {
      return null;
    }
    return switch (getScope(host)) {
      case PUBLIC -> null;
      case PRIVATE ->
          getScope(chainHost) == Scope.PUBLIC
              ? "host=" + host + " has a private address, but the chain's address is public"
              : null;
      case RESERVED -> "host=" + host + " has a link-local, multicast or wildcard address";
    };
  }

  private Scope getScope(String host) {
    return resolver.apply(host).stream()
        .map(NodeUrlPolicy::getScope)
        .max(Scope::compareTo)
        .orElse(Scope.PUBLIC);
  }

  private static Scope getScope(InetAddress address) {
    int firstByte = address.getAddress()[0] & 0xff;
    int secondByte = address.getAddress()[1] & 0xff;
    boolean isVersion4 = address instanceof Inet4Address;
    if (address.isAnyLocalAddress()
        || address.isLinkLocalAddress()
        || address.isMulticastAddress()
        || (isVersion4 && (firstByte == 0 || firstByte >= 240))) {
      return Scope.RESERVED;
    }
    // The JDK classifies neither 100.64.0.0/10 (RFC 6598) nor fc00::/7 (RFC 4193).
    boolean isShared =
        isVersion4 ? firstByte == 100 && secondByte >> 6 == 1 : firstByte >> 1 == 0x7e;
    return address.isLoopbackAddress() || address.isSiteLocalAddress() || isShared
        ? Scope.PRIVATE
        : Scope.PUBLIC;
  }

  /** {@link URI#getHost} is null for a name with an underscore, so the authority is used. */
  private static String getHost(String url) {
    return url.replaceFirst("^[^/]*//", "")
        .replaceFirst("(:[0-9]*)?(/.*)?$", "")
        .toLowerCase(Locale.ROOT);
  }

  private static List<InetAddress> resolveHost(String host) {
    try {
      return Arrays.asList(InetAddress.getAllByName(host));
    } catch (UnknownHostException _) {
      return List.of();
    }
  }
}
