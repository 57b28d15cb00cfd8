package org.tarnwell.cli.genesis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.server.config.EtcdConfig;
import org.tarnwell.server.config.TlsConfig;

/**
 * Writes the configuration of the etcd cluster that holds the chain's journal. The cluster has a
 * certificate authority of its own, so that no operator's certificate is valid there.
 */
final class EtcdWriter {
  static final String CONFIG_FILE = "etcd.yml";
  private static final String START_FILE = "start.sh";
  private static final String START_SCRIPT =
      """
      # Starts the member in the working directory.
      set -eu
      if [ ! -d data/member ]; then
        # Under its former id it would vote without the blocks that it has acknowledged.
        if [ -e started ]; then
          echo "This member has lost data/, so replace it. If it has never joined, delete the file 'started'." >&2
          exit 1
        fi
        # etcd ignores the variables of 'member add' beside a configuration file.
        [ -z "${ETCD_INITIAL_CLUSTER_STATE:-}" ] ||
          sed -i "s|^initial-cluster-state:.*|initial-cluster-state: $ETCD_INITIAL_CLUSTER_STATE|" etcd.yml
        [ -z "${ETCD_INITIAL_CLUSTER:-}" ] ||
          sed -i "s|^initial-cluster:.*|initial-cluster: $ETCD_INITIAL_CLUSTER|" etcd.yml
      fi
      touch started
      sync .
      exec etcd --config-file etcd.yml
      """;
  private static final String CLIENT_AUTHORITY_FILE = "etcd-ca.pem";
  private static final TlsConfig CLIENT_TLS = new TlsConfig("etcd-certificate.pem", "etcd-key.pem");

  /** The largest that etcd recommends. */
  private static final long QUOTA_BYTES = 8L << 30;

  private final Hash networkId;
  private final List<Host> hosts;
  private final CertificateAuthority authority;

  EtcdWriter(Hash networkId, List<Host> hosts) throws GeneralSecurityException, IOException {
    this.networkId = networkId;
    this.hosts = hosts;
    this.authority = new CertificateAuthority("journal", networkId);
  }

  static String getMemberName(int index) {
    return "etcd-" + index;
  }

  /** Returns a member's addresses for the chain, for the other members, and for metrics. */
  static List<Host> listAddresses(Host host) {
    return List.of(host, host.getNextPort(), host.getNextPort().getNextPort());
  }

  /** Writes the chain's TLS files into its directory. */
  EtcdConfig writeClient(Host chainHost, Path directory)
      throws GeneralSecurityException, IOException {
    authority
        .issueIdentity(chainHost.name(), KeyPurposeId.id_kp_clientAuth)
        .writeFiles(directory, CLIENT_TLS);
    Files.writeString(directory.resolve(CLIENT_AUTHORITY_FILE), authority.getCertificatePem());
    return new EtcdConfig(
        hosts.stream().map(Host::getUrl).toList(), CLIENT_AUTHORITY_FILE, CLIENT_TLS);
  }

  NetworkWriter.ProcessRow writeMember(int index, Path directory)
      throws GeneralSecurityException, IOException {
    Host host = hosts.get(index);
    // A member is also a client of its peers, and its JSON gateway of the member itself.
    authority
        .issueIdentity(host.name(), KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth)
        .writeFiles(directory, NetworkWriter.TLS);
    Files.writeString(
        directory.resolve(NetworkWriter.AUTHORITY_FILE), authority.getCertificatePem());
    Files.writeString(directory.resolve(CONFIG_FILE), formatConfig(index));
    Files.writeString(directory.resolve(START_FILE), START_SCRIPT);
    return new NetworkWriter.ProcessRow(
        host.name(), List.of(host.port(), host.getNextPort().port()), directory.toString());
  }

  private String formatConfig(int index) {
    List<Host> addresses = listAddresses(hosts.get(index));
    String cluster =
        IntStream.range(0, hosts.size())
            .mapToObj(other -> getMemberName(other) + "=" + hosts.get(other).getNextPort().getUrl())
            .collect(Collectors.joining(","));
    String security =
        "{cert-file: %s, key-file: %s, trusted-ca-file: %s, client-cert-auth: true}"
            .formatted(
                NetworkWriter.TLS.certificateFile(),
                NetworkWriter.TLS.privateKeyFile(),
                NetworkWriter.AUTHORITY_FILE);
    return """
        # Paths are relative to etcd's working directory.
        name: %s
        data-dir: data
        listen-client-urls: "https://%s"
        advertise-client-urls: "%s"
        listen-peer-urls: "https://%s"
        initial-advertise-peer-urls: "%s"
        listen-metrics-urls: "http://%s"
        initial-cluster: "%s"
        initial-cluster-token: tarnwell-%s
        initial-cluster-state: new
        enable-grpc-gateway: true
        quota-backend-bytes: %s
        # A member keeps this many blocks in memory, and 5,000 more.
        snapshot-count: 1000
        auto-compaction-mode: periodic
        auto-compaction-retention: 1h
        client-transport-security: %s
        peer-transport-security: %s
        """
        .formatted(
            getMemberName(index),
            addresses.get(0).getListenAddress(),
            addresses.get(0).getUrl(),
            addresses.get(1).getListenAddress(),
            addresses.get(1).getUrl(),
            addresses.get(2).getListenAddress(),
            cluster,
            networkId,
            QUOTA_BYTES,
            security,
            security);
  }
}
