package org.tarnwell.cli.genesis;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.UsageException;
import org.tarnwell.protocol.chain.OperatorAddresses;

/** A machine's public name, and the first port that a process uses on it. */
record Host(String name, int port) {
  private static final Pattern WITH_PORT = Pattern.compile("(.*):([0-9]{1,5})");

  /** Parses HOST or HOST:PORT, or throws {@link UsageException}. */
  static Host parseHost(String argument, int defaultPort) {
    String text = Arguments.removeFinalDot(argument);
    Matcher matcher = WITH_PORT.matcher(text);
    Host host =
        matcher.matches()
            ? new Host(matcher.group(1), Integer.parseInt(matcher.group(2)))
            : new Host(text, defaultPort);
    try {
      OperatorAddresses.checkAddresses(host.getAddress(), host.getNextPort().getUrl());
    } catch (IllegalArgumentException invalid) {
      throw new UsageException(
          "'" + text + "' is not HOST[:PORT] with a host that others can reach", invalid);
    }
    if (host.name.contains("_")) {
      throw new UsageException(
          "host=" + host.name + " has an underscore, which a TLS certificate cannot name");
    }
    return host;
  }

  Host getNextPort() {
    return new Host(name, port + 1);
  }

  String getAddress() {
    return name + ":" + port;
  }

  String getUrl() {
    return "https://" + getAddress();
  }

  /** A public name need not be an address of the machine, so all interfaces are bound. */
  String getListenAddress() {
    if (name.equals("localhost") || name.equals("[::1]") || name.matches("127(\\.[0-9]+){3}")) {
      return getAddress();
    }
    return (name.startsWith("[") ? "[::]:" : "0.0.0.0:") + port;
  }
}
