package org.tarnwell.cli;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.transport.NetworkTrust;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.server.runtime.ClassPreloader;
import picocli.CommandLine;

/**
 * The run from which the launcher records the JVM's ahead-of-time cache (journal/launchers.md). It
 * uses a temporary key, and contacts only its own loopback server, whose answers are all invalid.
 */
public final class CommandTraining {
  private CommandTraining() {}

  /** The one argument is an empty directory. */
  public static void main(String[] arguments) throws Exception {
    WarmUp.startThreads();
    // Covers the classes that only a successful answer would load.
    ClassPreloader.loadClassesBeside(NetworkDescriptor.class, false);
    ClassPreloader.loadClassesBeside(NetworkClient.class, false);
    ClassPreloader.loadClassesBeside(CommandLine.class, false);
    ClassPreloader.loadClassesBeside(AmazonCorrettoCryptoProvider.class, false);
    NetworkTrust.createContext(null).createSSLEngine();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    AtomicInteger requestCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          // Alternates between a chunked body and one of fixed length.
          exchange.sendResponseHeaders(200, requestCount.getAndIncrement() % 2);
          exchange.getResponseBody().write(0);
          exchange.close();
        });
    server.start();
    try {
      runCommands(Path.of(arguments[0]), "http://127.0.0.1:" + server.getAddress().getPort());
    } finally {
      server.stop(0);
    }
  }

  private static void runCommands(Path directory, String chainUrl) throws IOException {
    Path keyFile = directory.resolve("wallet.key");
    Address address = new Address(0, KeyFiles.createKeyFile(keyFile, 0).getPublicKey());
    Path networkFile =
        Files.writeString(
            directory.resolve("network.json"),
            Json.writeIndented(
                new NetworkDescriptor(
                    NetworkDescriptor.VERSION, Hash.ZERO, address.key(), chainUrl, 1000)));
    List<String> options =
        List.of("--network=" + networkFile, "--key=" + keyFile, "--timeout=500ms", "--json");
    PrintWriter discarded = new PrintWriter(Writer.nullWriter());
    for (String command :
        List.of(
            "wallet address",
            "wallet balance",
            "wallet history",
            "wallet pay --amount=1 --to=" + address + " --id=" + UUID.randomUUID())) {
      Main.executeCommand(
          discarded,
          discarded,
          Stream.concat(Stream.of(command.split(" ")), options.stream()).toArray(String[]::new));
    }
  }
}
