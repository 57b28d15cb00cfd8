package org.tarnwell.protocol.chain;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The form of the addresses in the registry, which other nodes and wallets connect to. */
public final class OperatorAddresses {
  private static final int MAX_CHARACTERS = 255;
  private static final String HOST = "(?<host>[A-Za-z0-9_][A-Za-z0-9._-]*|\\[[0-9A-Fa-f:.]+])";
  private static final String PORT = ":(?<port>[1-9][0-9]{0,4})";
  private static final Pattern PEER_ADDRESS = Pattern.compile(HOST + PORT);
  private static final Pattern API_URL = Pattern.compile("https?://" + HOST + "(?:" + PORT + ")?");
  private static final Pattern WILDCARD_HOST = Pattern.compile("[0.]+|\\[[0:.]+]");

  private OperatorAddresses() {}

  /** Throws IllegalArgumentException unless both have their form and name a specific host. */
  public static void checkAddresses(String peerAddress, String apiUrl) {
    checkPeerAddress(peerAddress);
    checkApiUrl(apiUrl);
  }

  public static void checkPeerAddress(String peerAddress) {
    checkAddress("peerAddress", peerAddress, PEER_ADDRESS, "HOST:PORT");
  }

  public static void checkApiUrl(String apiUrl) {
    checkAddress("apiUrl", apiUrl, API_URL, "http(s)://HOST[:PORT]");
  }

  private static void checkAddress(String name, String address, Pattern pattern, String form) {
    Matcher matcher = pattern.matcher(address);
    if (address.length() > MAX_CHARACTERS
        || !matcher.matches()
        || (matcher.group("port") != null && Integer.parseInt(matcher.group("port")) > 65_535)) {
      throw new IllegalArgumentException(
          name + " must have the form " + form + " and at most " + MAX_CHARACTERS + " characters");
    }
    if (WILDCARD_HOST.matcher(matcher.group("host")).matches()) {
      throw new IllegalArgumentException(
          name + "=" + address + " has a wildcard host; publish an address that others can reach");
    }
  }
}
