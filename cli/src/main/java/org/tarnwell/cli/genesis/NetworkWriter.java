package org.tarnwell.cli.genesis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.ClusterGenesis;
import org.tarnwell.cli.cluster.ClusterKeys;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.GenesisFiles;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.config.TlsConfig;
import org.tarnwell.settlement.GenesisOperator;

/** Writes one self-contained directory per process of a new network, and the keys of its owners. */
final class NetworkWriter {
  static final String AUTHORITY_FILE = "ca.pem";
  static final String SECRETS_DIRECTORY = "secrets";
  static final TlsConfig TLS = new TlsConfig("tls-certificate.pem", "tls-key.pem");

  /** One process, and the directory to copy to its host. */
  record ProcessRow(String host, List<Integer> ports, String directory) {}

  /** The result of the command. */
  record Written(
      String networkFile,
      ProcessRow chain,
      List<ProcessRow> operators,
      List<ProcessRow> etcdMembers,
      String secretsDirectory) {}

  private final Path directory;
  private final ClusterSpec spec;
  private final ClusterKeys keys;
  private final CertificateAuthority authority;

  NetworkWriter(Path directory, ClusterSpec spec) throws GeneralSecurityException, IOException {
    this.directory = directory;
    this.spec = spec;
    this.keys = ClusterKeys.createKeys(spec);
    this.authority = new CertificateAuthority("network", keys.networkId());
  }

  /**
   * passphrase, unless null, encrypts the keys that no process reads.
   *
   * @param etcdHosts empty for a journal in files
   */
  Written writeNetwork(
      Host chainHost, List<Host> operatorHosts, List<Host> etcdHosts, char @Nullable [] passphrase)
      throws GeneralSecurityException, IOException {
    Files.createDirectories(directory);
    Path secrets = createPrivateDirectory(SECRETS_DIRECTORY);
    List<GenesisOperator> operators = new ArrayList<>();
    for (Host host : operatorHosts) {
      int index = operators.size();
      KeyFile accountKey =
          KeyFiles.writeKeyFile(
              secrets.resolve("operator-" + index + ".key"),
              KeyFile.generateKey(index),
              passphrase);
      operators.add(
          new GenesisOperator(
              keys.createOperatorSigner(Ed25519.SCHEME, index).getPublicKey(),
              host.getAddress(),
              host.getNextPort().getUrl(),
              accountKey.getPublicKey()));
    }
    KeyFiles.writeKeyFile(
        secrets.resolve(LocalCluster.AUDITOR_KEY_FILE),
        new KeyFile(keys.auditorSeed(), null, null, KeyFile.Role.SIGNING),
        passphrase);
    ClusterGenesis genesis =
        ClusterGenesis.createGenesis(
            spec,
            Ed25519.SCHEME,
            keys,
            operators,
            chainHost.getUrl(),
            authority.getCertificatePem());
    EtcdWriter etcd = etcdHosts.isEmpty() ? null : new EtcdWriter(keys.networkId(), etcdHosts);
    ProcessRow chain = writeChain(genesis, chainHost, etcd);
    List<ProcessRow> members = new ArrayList<>();
    while (etcd != null && members.size() < etcdHosts.size()) {
      int index = members.size();
      members.add(etcd.writeMember(index, createPrivateDirectory(EtcdWriter.getMemberName(index))));
    }
    List<ProcessRow> nodes = new ArrayList<>();
    for (Host host : operatorHosts) {
      nodes.add(writeNode(genesis, nodes.size(), host));
    }
    writePublicFiles(directory, genesis);
    FileTrees.syncTree(directory);
    return new Written(
        directory.resolve(LocalCluster.NETWORK_FILE).toString(),
        chain,
        nodes,
        members,
        secrets.toString());
  }

  private ProcessRow writeChain(ClusterGenesis genesis, Host host, @Nullable EtcdWriter etcd)
      throws GeneralSecurityException, IOException {
    ProcessFiles files = writeIdentity("chain", genesis, keys.chainSeed(), host);
    Files.writeString(
        files.directory().resolve(ClusterBuilder.GENESIS_FILE),
        Json.writeIndented(genesis.genesis()));
    Files.writeString(
        files.getConfigFile(),
        Json.writeIndented(
            new ChainConfig(
                ChainConfig.VERSION,
                ClusterBuilder.GENESIS_FILE,
                ProcessFiles.KEY_FILE,
                ProcessFiles.DATA_DIRECTORY,
                host.getListenAddress(),
                TLS,
                null,
                AUTHORITY_FILE,
                null,
                null,
                etcd == null ? null : etcd.writeClient(host, files.directory()),
                null)));
    return new ProcessRow(host.name(), List.of(host.port()), files.directory().toString());
  }

  private ProcessRow writeNode(ClusterGenesis genesis, int index, Host host)
      throws GeneralSecurityException, IOException {
    ProcessFiles files =
        writeIdentity("operator-" + index, genesis, keys.operatorSeeds().get(index), host);
    for (int ledger : genesis.listHostedLedgers(index)) {
      GenesisFiles.writeUpdates(files.getDataDirectory(), ledger, genesis.updates().get(ledger));
    }
    Files.writeString(
        files.getConfigFile(),
        Json.writeIndented(
            new NodeConfig(
                NodeConfig.VERSION,
                LocalCluster.NETWORK_FILE,
                ProcessFiles.KEY_FILE,
                ProcessFiles.DATA_DIRECTORY,
                host.getListenAddress(),
                host.getNextPort().getListenAddress(),
                null,
                null,
                TLS,
                null,
                null)));
    return new ProcessRow(
        host.name(), List.of(host.port(), host.getNextPort().port()), files.directory().toString());
  }

  private ProcessFiles writeIdentity(String name, ClusterGenesis genesis, Bytes seed, Host host)
      throws GeneralSecurityException, IOException {
    ProcessFiles files = new ProcessFiles(createPrivateDirectory(name));
    KeyFiles.writeKeyFile(files.getKeyFile(), seed.getArray(), null);
    authority
        .issueIdentity(host.name(), KeyPurposeId.id_kp_serverAuth)
        .writeFiles(files.directory(), TLS);
    writePublicFiles(files.directory(), genesis);
    return files;
  }

  private void writePublicFiles(Path target, ClusterGenesis genesis) throws IOException {
    Files.writeString(target.resolve(AUTHORITY_FILE), authority.getCertificatePem());
    Files.writeString(
        target.resolve(LocalCluster.NETWORK_FILE), Json.writeIndented(genesis.network()));
  }

  private Path createPrivateDirectory(String name) throws IOException {
    return Files.createDirectory(
        directory.resolve(name),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }
}
