package org.tarnwell.cli.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.cli.operator.OperatorDirectory.Registration;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.config.TlsConfig;
import org.tarnwell.server.storage.DurableFiles;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Creates an operator's keys and configuration. It contacts nobody. */
@Command(name = "init", description = "Create an operator's keys and node configuration.")
final class InitCommand extends OperatorSubcommand {
  @Option(
      names = "--network",
      required = true,
      paramLabel = "FILE",
      description = "The network's network.json.")
  private Path networkFile;

  @Option(
      names = "--peer-address",
      required = true,
      paramLabel = "HOST:PORT",
      converter = Arguments.PeerAddress.class,
      description = "Where other operators reach the node.")
  private String peerAddress;

  @Option(
      names = "--api-url",
      required = true,
      paramLabel = "URL",
      converter = Arguments.ApiUrl.class,
      description = "Where wallets reach the node.")
  private String apiUrl;

  @Option(
      names = "--listen-host",
      paramLabel = "HOST",
      defaultValue = "127.0.0.1",
      description =
          "The interface of the peer and API listeners; 0.0.0.0 for all. Default: ${DEFAULT-VALUE}.")
  private String listenHost;

  @Option(
      names = "--admin-listen",
      paramLabel = "HOST:PORT",
      description = "A listener for remote administration. The operator commands need none.")
  private @Nullable String adminListen;

  @ArgGroup(exclusive = false)
  private @Nullable TlsOptions tls;

  static final class TlsOptions {
    @Option(
        names = "--tls-certificate",
        required = true,
        paramLabel = "FILE",
        description = "The API's certificate chain, in PEM.")
    private Path certificateFile;

    @Option(
        names = "--tls-key",
        required = true,
        paramLabel = "FILE",
        description = "The API's private key, in PKCS#8 PEM.")
    private Path keyFile;

    TlsConfig createConfig() throws IOException {
      // The paths keep their symbolic links, which certificate renewal replaces.
      for (Path file : List.of(certificateFile, keyFile)) {
        if (!Files.isReadable(file)) {
          throw new CommandException(file + " is not readable. Check the path and its mode.");
        }
      }
      return new TlsConfig(
          certificateFile.toAbsolutePath().toString(), keyFile.toAbsolutePath().toString());
    }
  }

  record Created(String account, String configFile, String nodeKey) {}

  @Override
  public Integer call() throws IOException {
    NetworkDescriptor network = JsonFiles.readNetwork(networkFile);
    KeyFile accountKey = KeyFile.generateKey(null);
    Registration registration =
        new Registration(Registration.VERSION, peerAddress, apiUrl, accountKey.getPublicKey());
    NodeConfig config = createConfig();
    ProcessFiles files = new ProcessFiles(directory);
    for (Path file :
        List.of(files.getKeyFile(), files.getConfigFile(), files.getAdminTokenFile())) {
      if (Files.exists(file)) {
        throw new java.nio.file.FileAlreadyExistsException(file.toString());
      }
    }
    Files.createDirectories(directory);
    OperatorDirectory operator = new OperatorDirectory(files, config);
    Path accountKeyFile = directory.resolve(ProcessFiles.ACCOUNT_KEY_FILE);
    Passphrases.writeKeyFile(accountKeyFile, accountKey);
    String nodeKey = KeyFiles.createKeyFile(files.getKeyFile(), null).getPublicKey().toString();
    if (adminListen != null) {
      files.createAdminToken();
      DurableFiles.syncPath(files.getAdminTokenFile());
    }
    Files.writeString(operator.getNetworkFile(), Json.writeIndented(network));
    operator.writeRegistration(registration);
    Files.writeString(files.getConfigFile(), Json.writeIndented(config));
    // The directory may hold unrelated files, so it is not synced as a tree.
    for (Path path : List.of(operator.getNetworkFile(), files.getConfigFile(), directory)) {
      DurableFiles.syncPath(path);
    }
    DurableFiles.syncParent(directory);

    String account = new AccountAddress(accountKey.getPublicKey()).toString();
    return printResult(
        new Created(account, files.getConfigFile().toString(), nodeKey),
        """
        Created the operator with account %s.
        %s holds its money: keep that key off this host. Copy it and %s to offline storage.
        Next:
          1. Fund the account with the stake, the fees and your liquidity.
          2. Ask whoever runs the chain to admit node key %s.
          3. tarnwell node --config %s
          4. tarnwell operator join --dir %s --account-key FILE --liquidity AMOUNT\
        """
            .formatted(
                account,
                accountKeyFile,
                files.getKeyFile(),
                nodeKey,
                files.getConfigFile(),
                directory));
  }

  private static String getPortSuffix(String address) {
    return address.substring(address.lastIndexOf(':'));
  }

  private NodeConfig createConfig() throws IOException {
    boolean secure = apiUrl.startsWith("https:");
    if (secure != (tls != null)) {
      throw createUsageError(
          "an https --api-url and --tls-certificate with --tls-key go together. Behind a TLS proxy, use the"
              + " node's own http URL here, and register the proxy's with: tarnwell operator join --api-url URL");
    }
    String apiPort = apiUrl.matches(".*:[0-9]+") ? getPortSuffix(apiUrl) : secure ? ":443" : ":80";
    return new NodeConfig(
        NodeConfig.VERSION,
        OperatorDirectory.NETWORK_FILE,
        ProcessFiles.KEY_FILE,
        ProcessFiles.DATA_DIRECTORY,
        listenHost + getPortSuffix(peerAddress),
        listenHost + apiPort,
        adminListen,
        adminListen == null ? null : ProcessFiles.ADMIN_TOKEN_FILE,
        tls == null ? null : tls.createConfig(),
        null,
        null);
  }
}
