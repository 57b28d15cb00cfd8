package org.tarnwell.cli;

import java.nio.file.Path;
import org.tarnwell.server.ChainServer;

/** Runs the chain from the configuration file in its one argument, without loading the parser. */
public final class ChainMain {
  private ChainMain() {}

  public static void main(String[] arguments) throws Exception {
    ChainServer.runServer(Path.of(arguments[0]));
  }
}
