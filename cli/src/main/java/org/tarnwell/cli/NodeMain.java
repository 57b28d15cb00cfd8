package org.tarnwell.cli;

import java.nio.file.Path;
import org.tarnwell.replication.Node;
import org.tarnwell.server.NodeServer;

/** Runs a node from the configuration file in its one argument, without loading the parser. */
public final class NodeMain {
  private NodeMain() {}

  public static void main(String[] arguments) throws Exception {
    NodeServer.runServer(Path.of(arguments[0]), Node::new);
  }
}
