package org.tarnwell.cli.common;

import java.time.Duration;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import picocli.CommandLine.Option;

/** How long a command waits for the network. */
public final class TimeoutOption {
  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "60s",
      description = "How long to wait for the network. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  public Duration getTimeout() {
    return timeout;
  }

  public NetworkClient openClient(NetworkDescriptor network) {
    return new NetworkClient(network, ClientOptions.DEFAULTS.withTimeout(timeout));
  }
}
