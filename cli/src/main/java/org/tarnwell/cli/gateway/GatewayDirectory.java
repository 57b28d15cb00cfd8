package org.tarnwell.cli.gateway;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.HexFormat;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.client.FeedCursor;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.PrivateFiles;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.runtime.ConfigFiles;
import org.tarnwell.server.storage.DurableFiles;

/** The files of a gateway. Only the cursors, routes and wallet index change after its creation. */
record GatewayDirectory(Path path) {
  private static final String CONFIG_FILE = "gateway.json";
  private static final String NETWORK_FILE = "network.json";
  private static final String MASTER_KEY_FILE = "master.key";
  private static final String TOKEN_FILE = "token";
  private static final String WEBHOOK_SECRET_FILE = "webhook-secret";
  private static final String SECRET_PREFIX = "whsec_";

  /** Writes the configuration last, so that an interrupted directory never serves. */
  void createFiles(GatewayConfig config, NetworkDescriptor network) throws IOException {
    Files.createDirectory(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    DurableFiles.syncParent(path);
    Passphrases.writeKeyFile(path.resolve(MASTER_KEY_FILE), KeyFile.generateKey(null));
    writeLine(TOKEN_FILE, HexFormat.of().formatHex(KeyFiles.generateSeed()));
    writeLine(
        WEBHOOK_SECRET_FILE,
        SECRET_PREFIX + Base64.getEncoder().encodeToString(KeyFiles.generateSeed()));
    writeLine(NETWORK_FILE, Json.writeIndented(network).strip());
    writeLine(CONFIG_FILE, Json.writeIndented(config).strip());
  }

  GatewayConfig readConfig() throws IOException {
    if (!Files.exists(path.resolve(CONFIG_FILE))) {
      throw new CommandException(
          path + " has no " + CONFIG_FILE + ". Create a gateway with: tarnwell gateway init");
    }
    return ConfigFiles.readJson(GatewayConfig.class, path.resolve(CONFIG_FILE));
  }

  NetworkDescriptor readNetwork() throws IOException {
    return JsonFiles.readNetwork(path.resolve(NETWORK_FILE));
  }

  Path getRouteDirectory() {
    return path.resolve("routes");
  }

  WalletIndex openWalletIndex() {
    return new WalletIndex(path.resolve("wallets"));
  }

  GatewayKeys readKeys() throws IOException {
    return new GatewayKeys(Passphrases.readKeyFile(path.resolve(MASTER_KEY_FILE)));
  }

  String readToken() throws IOException {
    return readLine(TOKEN_FILE, "[!-~]{16,}", "at least 16 ASCII characters without a space");
  }

  byte[] readWebhookSecret() throws IOException {
    String secret =
        readLine(
            WEBHOOK_SECRET_FILE,
            SECRET_PREFIX + "([A-Za-z0-9+/]{4}){8,}([A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?",
            SECRET_PREFIX + " and the base64 of at least 24 bytes");
    return Base64.getDecoder().decode(secret.substring(SECRET_PREFIX.length()));
  }

  /** Returns the position up to which the webhook has acknowledged the events of ledger. */
  FeedCursor readCursor(int ledger) throws IOException {
    String name = getCursorName(ledger);
    return Files.exists(path.resolve(name))
        ? FeedCursor.parseCursor(
            readLine(name, ledger + ":[0-9]{1,18}(:[0-9a-f]{12})?", "a cursor of ledger=" + ledger))
        : FeedCursor.createStart(ledger);
  }

  void writeCursor(int ledger, FeedCursor cursor) throws IOException {
    writeLine(getCursorName(ledger), cursor.toString());
  }

  private static String getCursorName(int ledger) {
    return "cursor-" + ledger;
  }

  private String readLine(String name, String pattern, String expected) throws IOException {
    String text = new String(Files.readAllBytes(path.resolve(name)), StandardCharsets.UTF_8);
    String line = text.replaceFirst("^\\uFEFF", "").strip();
    if (line.length() > 1024 || !line.matches(pattern)) {
      throw new CommandException(path.resolve(name) + " must hold " + expected);
    }
    return line;
  }

  private void writeLine(String name, String line) throws IOException {
    PrivateFiles.replaceFile(path.resolve(name), (line + "\n").getBytes(StandardCharsets.UTF_8));
  }
}
