package org.tarnwell.cli.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.OperatorAddresses;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.storage.DiskBudget;
import org.tarnwell.server.storage.DurableFiles;

/** An operator's directory, and the files that its node configuration names. */
record OperatorDirectory(ProcessFiles files, NodeConfig config) {
  static final String NETWORK_FILE = "network.json";

  /** The public addresses that {@code operator join} registers. */
  static final String REGISTRATION_FILE = "registration.json";

  /**
   * The content of {@link #REGISTRATION_FILE}. account is null if the node's key holds the money.
   */
  record Registration(int version, String peerAddress, String apiUrl, @Nullable PublicKey account) {
    static final int VERSION = 1;

    Registration {
      if (version != VERSION) {
        throw new IllegalArgumentException(
            "version=" + version + " is unsupported; expected " + VERSION);
      }
      OperatorAddresses.checkAddresses(peerAddress, apiUrl);
    }
  }

  private static final Duration START_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  static OperatorDirectory openDirectory(Path directory) throws IOException {
    ProcessFiles files = new ProcessFiles(directory);
    if (!Files.exists(files.getConfigFile())) {
      throw new CommandException(
          files.getConfigFile() + " does not exist. Check --dir, or run: tarnwell operator init");
    }
    return new OperatorDirectory(
        files, JsonFiles.readFile(NodeConfig.class, files.getConfigFile(), "a node configuration"));
  }

  /** Allows for a node that has just been started, and throws if none runs. */
  AdminClient waitForNode() throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      AdminClient admin = AdminClient.findClient(getDataDirectory());
      if (admin != null) {
        return admin;
      }
      if (System.nanoTime() - deadlineNs > 0) {
        throw new CommandException(describeDownNode());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Throws unless the node has read the chain through chainHeight within timeout. */
  static void waitForChainHeight(AdminClient node, long chainHeight, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      long nodeHeight = node.getStatus().chainHeight();
      if (nodeHeight >= chainHeight) {
        return;
      }
      if (System.nanoTime() - deadlineNs > 0) {
        throw new CommandException(
            "the node has read the chain to height=%d of %d. Watch it with operator status, and then repeat the command."
                .formatted(nodeHeight, chainHeight));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns whether the disk lacks the space that a node needs to open its store. */
  boolean isDiskFull() {
    return DiskBudget.measureFreeBytes(findFullestDirectory())
        < DiskBudget.getStartBytes(
            Objects.requireNonNullElse(config.limits(), ResourceLimits.DEFAULTS));
  }

  private Path findFullestDirectory() {
    return DiskBudget.findFullestDirectory(files.getConfigFile(), config);
  }

  String describeDownNode() {
    if (isDiskFull()) {
      return "the node cannot start, because the disk of %s is full; grow it or free space, or run `tarnwell operator resign`"
          .formatted(findFullestDirectory());
    }
    return "the node is down. Start it with: tarnwell node --config " + files.getConfigFile();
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
