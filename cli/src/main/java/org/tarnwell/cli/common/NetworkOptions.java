package org.tarnwell.cli.common;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that talks to a network. */
public final class NetworkOptions {
  @Option(
      names = "--network",
      required = true,
      paramLabel = "FILE",
      description = "The network's network.json.")
  private Path networkFile;

  @Mixin private TimeoutOption timeout;

  public NetworkClient openClient() throws IOException {
    return new NetworkClient(
        JsonFiles.readNetwork(networkFile),
        ClientOptions.DEFAULTS
            .withTimeout(getTimeout())
            .withRouteDirectory(networkFile.resolveSibling(networkFile.getFileName() + ".routes")));
  }

  public Duration getTimeout() {
    return timeout.getTimeout();
  }
}
