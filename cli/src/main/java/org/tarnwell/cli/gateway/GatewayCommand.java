package org.tarnwell.cli.gateway;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.cli.common.Subcommands;
import org.tarnwell.cli.common.TimeoutOption;
import org.tarnwell.client.KeyFile;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code gateway} commands. */
@Command(
    name = "gateway",
    description =
        "Serve wallets to a backend as plain JSON on a loopback port, with webhooks, until SIGTERM.")
@Subcommands({
  GatewayCommand.InitCommand.class,
  GatewayCommand.ExportCommand.class,
  GatewayCommand.RequestIdCommand.class
})
public final class GatewayCommand extends BaseCommand {
  private static final String DIRECTORY_DESCRIPTION = "The gateway's directory.";

  @Option(names = "--dir", paramLabel = "DIRECTORY", description = DIRECTORY_DESCRIPTION)
  private @Nullable Path directory;

  @Mixin private TimeoutOption timeout;

  record Endpoint(String url) {}

  @Override
  public Integer call() throws IOException {
    // A required option would also be required before a subcommand.
    if (directory == null) {
      throw createUsageError("Missing required option: '--dir=DIRECTORY'");
    }
    GatewayServer.runServer(
        new GatewayDirectory(directory),
        timeout.getTimeout(),
        url -> {
          printResult(new Endpoint(url), "Listening on " + url);
          flushOutput();
        });
    return EXIT_SUCCESS;
  }

  @Command(
      name = "init",
      description = "Create a gateway's directory, with its keys and secrets. Contacts nobody.")
  static final class InitCommand extends BaseCommand {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIRECTORY",
        description = "A new directory.")
    private Path directory;

    @Option(
        names = "--network",
        required = true,
        paramLabel = "FILE",
        description = "The network's network.json.")
    private Path networkFile;

    @Option(
        names = "--ledgers",
        required = true,
        split = ",",
        paramLabel = "ID",
        description = "The ledgers on which it opens wallets.")
    private List<Integer> ledgers;

    @Option(
        names = "--port",
        paramLabel = "PORT",
        description = "On 127.0.0.1. Default: ${DEFAULT-VALUE}.")
    private int port = 8700;

    @Option(
        names = "--webhook-url",
        paramLabel = "URL",
        description = "Gets every event. Default: none.")
    private @Nullable String webhookUrl;

    record Created(String directory, String recoveryKeyFile) {}

    @Override
    public Integer call() throws IOException {
      KeyFile recoveryKey = KeyFile.generateKey(null);
      GatewayConfig config;
      try {
        config = new GatewayConfig(port, ledgers, recoveryKey.getPublicKey(), webhookUrl, null);
      } catch (IllegalArgumentException invalid) {
        throw createUsageError("" + invalid.getMessage());
      }
      NetworkDescriptor network = JsonFiles.readNetwork(networkFile);
      if (Files.exists(directory)) {
        throw new FileAlreadyExistsException(directory.toString());
      }
      Path recoveryFile = Path.of(directory.normalize() + ".recovery");
      Passphrases.writeKeyFile(recoveryFile, recoveryKey);
      new GatewayDirectory(directory).createFiles(config, network);
      return printResult(
          new Created(directory.toString(), recoveryFile.toString()),
          "Created %s. Back it up now: its master.key is the key of all future wallets.\nMove %s to offline storage: it can replace their keys after a theft."
              .formatted(directory, recoveryFile));
    }
  }

  @Command(
      name = "request-id",
      description =
          "Print the id of the request with an Idempotency-Key, for --id and --refund-id. Contacts nobody.")
  static final class RequestIdCommand extends BaseCommand {
    @Option(
        names = "--idempotency-key",
        required = true,
        paramLabel = "KEY",
        description = "The value of the header.")
    private String idempotencyKey;

    record RequestId(String id) {}

    @Override
    public Integer call() {
      try {
        String header = idempotencyKey.strip();
        String id =
            IdempotencyKeys.formatClientId(header)
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "a UUID in mixed case has two ids. Get the status of %s, and pay only if neither has an outcome"
                                .formatted(IdempotencyKeys.describeClientIds(header))));
        return printResult(new RequestId(id), id);
      } catch (IllegalArgumentException invalid) {
        throw createUsageError("--idempotency-key: " + invalid.getMessage());
      }
    }
  }

  @Command(
      name = "export-key",
      description = "Write a key file of one wallet, for the wallet commands. Contacts nobody.")
  static final class ExportCommand extends BaseCommand {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIRECTORY",
        description = DIRECTORY_DESCRIPTION)
    private Path directory;

    @Option(
        names = "--wallet",
        required = true,
        paramLabel = "ID",
        description = "Such as 0.alice.")
    private String wallet;

    @Option(
        names = "--recovery-key",
        paramLabel = "FILE",
        description =
            "The gateway's recovery key. Writes the wallet's recovery key, not its signing key.")
    private @Nullable Path recoveryFile;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "The new key file. An existing file is never overwritten.")
    private Path output;

    record Exported(Address address, String keyFile) {}

    @Override
    public Integer call() throws IOException {
      WalletId id;
      try {
        id = WalletId.parseId(wallet);
      } catch (IllegalArgumentException invalid) {
        throw createUsageError("--wallet: " + invalid.getMessage());
      }
      GatewayDirectory gateway = new GatewayDirectory(directory);
      GatewayConfig config = gateway.readConfig();
      KeyFile key = gateway.readKeys().deriveSigningKey(id);
      Address address = Objects.requireNonNull(key.getAddress());
      if (recoveryFile != null) {
        KeyFile recoveryKey = Passphrases.readKeyFile(recoveryFile);
        if (!recoveryKey.getPublicKey().equals(config.recoveryKey())) {
          throw new CommandException(recoveryFile + " is not the recovery key of " + directory);
        }
        key = new KeyFile(recoveryKey.seed(), id.ledger(), address.key(), KeyFile.Role.RECOVERY);
      }
      Passphrases.writeKeyFile(output, key);
      return printResult(new Exported(address, output.toString()), address.toString());
    }
  }
}
