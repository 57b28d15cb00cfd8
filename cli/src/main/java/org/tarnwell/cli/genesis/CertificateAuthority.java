package org.tarnwell.cli.genesis;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.server.config.TlsConfig;

/**
 * Issues the TLS certificates of a new network's hosts. Its key is never stored, so nobody can
 * issue a further certificate that the network's clients would trust.
 */
final class CertificateAuthority {
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /**
   * Apple's platforms limit a certificate to 825 days if it starts after 1 July 2019. Nobody could
   * renew one of that lifetime, so these start before that date.
   */
  private static final Instant NOT_BEFORE = Instant.parse("2019-06-01T00:00:00Z");

  private static final int SERIAL_NUMBER_BITS = 128;

  /** A certificate and its private key in PKCS#8. */
  record HostIdentity(String certificatePem, String privateKeyPem) {
    void writeFiles(Path directory, TlsConfig names) throws IOException {
      Files.writeString(directory.resolve(names.certificateFile()), certificatePem);
      Files.writeString(
          Files.createFile(
              directory.resolve(names.privateKeyFile()),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))),
          privateKeyPem);
    }
  }

  private final KeyPair keys;
  private final X500Name name;
  private final String certificatePem;

  CertificateAuthority(String subject, Hash networkId)
      throws GeneralSecurityException, IOException {
    keys = generateKeys();
    name = new X500Name("CN=Tarnwell %s %.16s".formatted(subject, networkId));
    certificatePem =
        signCertificate(
            createBuilder(name, keys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  String getCertificatePem() {
    return certificatePem;
  }

  /** host is a DNS name or an IP address. */
  HostIdentity issueIdentity(String host, KeyPurposeId... purposes)
      throws GeneralSecurityException, IOException {
    KeyPair hostKeys = generateKeys();
    String bareHost = host.replaceAll("[\\[\\]]", "");
    GeneralName alternativeName =
        new GeneralName(
            IPAddress.isValid(bareHost) ? GeneralName.iPAddress : GeneralName.dNSName, bareHost);
    return new HostIdentity(
        signCertificate(
            createBuilder(new X500Name("CN=Tarnwell host"), hostKeys)
                .addExtension(
                    Extension.subjectAlternativeName, false, new GeneralNames(alternativeName))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))),
        formatPem("PRIVATE KEY", hostKeys.getPrivate().getEncoded()));
  }

  @SuppressWarnings("JavaUtilDate") // The builder takes nothing else.
  private X509v3CertificateBuilder createBuilder(X500Name subject, KeyPair subjectKeys)
      throws GeneralSecurityException, IOException {
    JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            name,
            new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
            Date.from(NOT_BEFORE),
            Date.from(Instant.now().plus(VALIDITY)),
            subject,
            subjectKeys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            identifiers.createSubjectKeyIdentifier(subjectKeys.getPublic()))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            identifiers.createAuthorityKeyIdentifier(keys.getPublic()));
  }

  private String signCertificate(X509v3CertificateBuilder builder)
      throws GeneralSecurityException, IOException {
    try {
      return formatPem(
          "CERTIFICATE",
          builder
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
              .getEncoded());
    } catch (OperatorCreationException failure) {
      throw new GeneralSecurityException(failure);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static String formatPem(String label, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(label, content));
    }
    return text.toString();
  }
}
