package org.tarnwell.cli.operator;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.NodeConfig;
import org.tarnwell.server.storage.DurableFiles;

/** An operator's directory, and the files that its node configuration names. */
record OperatorDirectory(ProcessFiles files, NodeConfig config) {
  static final String NETWORK_FILE = "network.json";

  /** The public addresses that {@code operator join} registers. */
  static final String REGISTRATION_FILE = "registration.json";

  /** The content of {@link #REGISTRATION_FILE}. */
  record Registration(int version, String peerAddress, String apiUrl) {
    static final int VERSION = 1;

    Registration {
      if (version != VERSION) {
        throw new IllegalArgumentException(
            "version=" + version + " is unsupported; expected " + VERSION);
      }
      requireHostAndPort("peer address", peerAddress);
      URI url = parseUri("API URL", apiUrl);
      if (!Set.of("http", "https").contains(String.valueOf(url.getScheme()))
          || url.getHost() == null
          || url.getPort() > MAX_PORT
          || !apiUrl.equals(url.getScheme() + "://" + url.getRawAuthority())) {
        throw new IllegalArgumentException(
            "API URL '" + apiUrl + "' must have the form http(s)://HOST[:PORT], without a path");
      }
    }
  }

  private static final int MAX_PORT = 65_535;

  static OperatorDirectory openDirectory(Path directory) throws IOException {
    ProcessFiles files = new ProcessFiles(directory);
    if (!Files.exists(files.getConfigFile())) {
      throw new CommandException(
          files.getConfigFile() + " does not exist. Check --dir, or run: tarnwell operator init");
    }
    return new OperatorDirectory(
        files, JsonFiles.readFile(NodeConfig.class, files.getConfigFile(), "a node configuration"));
  }

  /** Returns address, or throws unless it has the form HOST:PORT. */
  static String requireHostAndPort(String description, String address) {
    URI parsed = parseUri(description, "tcp://" + address);
    if (parsed.getHost() == null
        || parsed.getPort() < 1
        || parsed.getPort() > MAX_PORT
        || !address.equals(parsed.getHost() + ":" + parsed.getPort())) {
      throw new IllegalArgumentException(
          description + " '" + address + "' must have the form HOST:PORT");
    }
    return address;
  }

  private static URI parseUri(String description, String text) {
    try {
      return new URI(text);
    } catch (java.net.URISyntaxException invalid) {
      throw new IllegalArgumentException(
          description + " is invalid: " + invalid.getMessage(), invalid);
    }
  }

  Path resolvePath(String configuredPath) {
    return files.directory().resolve(configuredPath);
  }

  Path getKeyFile() {
    return resolvePath(config.keyFile());
  }

  Path getNetworkFile() {
    return resolvePath(config.networkFile());
  }

  Path getDataDirectory() {
    return resolvePath(config.dataDirectory());
  }

  NetworkDescriptor readNetwork() throws IOException {
    return JsonFiles.readNetwork(getNetworkFile());
  }

  Signer createSigner() throws IOException {
    return KeyFiles.readKeyFile(getKeyFile()).createSigner(readNetwork().networkId());
  }

  Registration readRegistration() throws IOException {
    return JsonFiles.readFile(
        Registration.class, resolvePath(REGISTRATION_FILE), "an operator's registration");
  }

  void writeRegistration(Registration registration) throws IOException {
    DurableFiles.syncPath(
        Files.writeString(resolvePath(REGISTRATION_FILE), Json.writeIndented(registration)));
  }
}
