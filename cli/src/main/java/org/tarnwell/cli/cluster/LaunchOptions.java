package org.tarnwell.cli.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster's JVMs start.
 *
 * @param nodeMainClass its main method receives the node's configuration file as its one argument
 * @param classPath null for the class path of the process that starts them
 * @param jvmFlags follow the default flags, and so override them
 */
public record LaunchOptions(
    String nodeMainClass, @Nullable String classPath, List<String> jvmFlags) {
  public static final LaunchOptions DEFAULT =
      new LaunchOptions("org.tarnwell.cli.NodeMain", null, List.of());
}
