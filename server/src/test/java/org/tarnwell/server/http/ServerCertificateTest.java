package org.tarnwell.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.server.config.TlsConfig;

class ServerCertificateTest {
  @TempDir Path directory;

  private record PemPair(String certificate, String key) {}

  private PemPair createPair(String startDate, int validDayCount) throws Exception {
    return generatePair(
        "days-" + validDayCount,
        "-dname",
        "CN=test",
        "-startdate",
        startDate,
        "-validity",
        "" + validDayCount);
  }

  private PemPair generatePair(String name, String... options) throws Exception {
    Path storeFile = directory.resolve("store.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-alias", name));
    command.addAll(List.of("-storepass", "password", "-keystore", storeFile.toString()));
    command.addAll(List.of(options));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), "password".toCharArray());
    return new PemPair(
        formatPem("CERTIFICATE", store.getCertificate(name).getEncoded()),
        formatPem("PRIVATE KEY", store.getKey(name, "password".toCharArray()).getEncoded()));
  }

  private static String formatPem(String label, byte[] content) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content), label);
  }

  private void writeFiles(String certificate, String key) throws IOException {
    Files.writeString(directory.resolve("tls.crt"), certificate);
    Files.writeString(directory.resolve("tls.key"), key);
  }

  private void assertRefused(ServerCertificate server, String certificate, String key, String cause)
      throws IOException {
    Instant expiry = server.getExpiry();
    writeFiles(certificate, key);
    server.pollFiles();
    assertThat(server.pollFiles()).as("%s%s", certificate, key).contains(cause);
    assertThat(server.getExpiry()).isEqualTo(expiry);
  }

  @Test
  void chainThatIsCutBetweenTwoCertificatesIsRefused() throws Exception {
    PemPair root = generatePair("root", "-dname", "CN=root", "-ext", "bc:c");
    PemPair intermediate =
        generatePair(
            "intermediate", "-dname", "CN=intermediate", "-signer", "root", "-ext", "bc:c");
    PemPair first = generatePair("first", "-dname", "CN=test", "-signer", "root", "-validity", "5");
    PemPair renewed = generatePair("renewed", "-dname", "CN=test", "-signer", "intermediate");
    PemPair foreign = createPair("-1d", 6);
    writeFiles(first.certificate, first.key);
    ServerCertificate server =
        new ServerCertificate(
            directory.resolve("config.json"), new TlsConfig("tls.crt", "tls.key"));
    String chain = renewed.certificate + intermediate.certificate;

    assertRefused(server, renewed.certificate, renewed.key, "certificate of CN=intermediate");
    assertReloaded(server, chain, renewed.key);
    assertRefused(server, renewed.certificate, renewed.key, "certificate of CN=intermediate");
    assertReloaded(server, foreign.certificate, foreign.key);
    assertRefused(server, chain, renewed.key, "certificate of CN=root");
    assertReloaded(server, chain + root.certificate, renewed.key);
  }

  private void assertReloaded(ServerCertificate server, String certificate, String key)
      throws IOException {
    Instant expiry = server.getExpiry();
    writeFiles(certificate, key);
    server.pollFiles();
    assertThat(server.pollFiles()).isNull();
    assertThat(server.getExpiry()).isNotEqualTo(expiry);
  }

  @Test
  void onlyAWholeMatchingAndCurrentPairReplacesTheCertificate() throws Exception {
    PemPair first = createPair("-1d", 5);
    PemPair renewed = createPair("-1d", 90);
    PemPair expired = createPair("-9d", 2);
    writeFiles(first.certificate, first.key);
    ServerCertificate server =
        new ServerCertificate(
            directory.resolve("config.json"), new TlsConfig("tls.crt", "tls.key"));

    assertRefused(server, renewed.certificate, first.key, "is not the key of");
    assertRefused(server, first.certificate, renewed.key, "is not the key of");
    assertRefused(server, expired.certificate, expired.key, "expired");
    for (int length = 0; length <= renewed.key.indexOf("-----END"); length += 7) {
      assertRefused(server, renewed.certificate, renewed.key.substring(0, length), "cannot load");
    }
    String chain = renewed.certificate + first.certificate;
    for (int length = 0; length < chain.length() - 1; length++) {
      // At the end of a block, only the next poll shows that the file is still growing.
      if (!chain.substring(0, length).strip().equals(renewed.certificate.strip())) {
        assertRefused(server, chain.substring(0, length), renewed.key, "truncated");
      }
    }
    Files.delete(directory.resolve("tls.key"));
    assertThat(server.pollFiles()).contains("tls.key");

    for (String content : new String[] {renewed.certificate, chain}) {
      writeFiles(content, renewed.key);
      assertThat(server.pollFiles()).isNull();
      assertThat(server.isExpiryNear()).isTrue();
    }
    assertThat(server.pollFiles()).isNull();
    assertThat(server.isExpiryNear()).isFalse();
  }
}
