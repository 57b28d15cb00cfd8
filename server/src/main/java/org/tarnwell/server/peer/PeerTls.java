package org.tarnwell.server.peer;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.*;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.util.Arrays;
import java.util.HexFormat;
import org.tarnwell.protocol.crypto.Corretto;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;

/**
 * Mutual TLS 1.3 with a self-signed P-256 certificate that lives as long as the process. TLS
 * accepts any certificate and proves only possession of its key; {@link Hello} binds it to an
 * operator.
 */
final class PeerTls {
  private static final int DER_SEQUENCE = 0x30;
  private static final int DER_BIT_STRING = 0x03;
  private static final byte[] SERIAL_NUMBER_1 = HexFormat.of().parseHex("020101");
  private static final byte[] ECDSA_WITH_SHA256 =
      HexFormat.of().parseHex("300a06082a8648ce3d040302");
  private static final byte[] NAME_CN_TARNWELL =
      HexFormat.of().parseHex("30133111300f06035504030c087461726e77656c6c");

  /** From 2000 to 9999: no clock may affect a handshake. */
  private static final byte[] VALIDITY =
      HexFormat.of()
          .parseHex("3020170d3030303130313030303030305a180f39393939313233313233353935395a");

  private final SslContext dialerContext;
  private final SslContext listenerContext;
  private final Hash certificateHash;

  PeerTls() throws IOException {
    try {
      // The JDK's provider first computes a table, for an eighth of a node's start.
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC", Corretto.PROVIDER);
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keyPair = generator.generateKeyPair();
      X509Certificate certificate = createCertificate(keyPair);
      certificateHash = Hashing.hashBytes(certificate.getEncoded());
      dialerContext =
          buildContext(
              SslContextBuilder.forClient()
                  .keyManager(keyPair.getPrivate(), certificate)
                  .endpointIdentificationAlgorithm(null));
      listenerContext =
          buildContext(
              SslContextBuilder.forServer(keyPair.getPrivate(), certificate)
                  .clientAuth(ClientAuth.REQUIRE));
    } catch (GeneralSecurityException exception) {
      throw new IOException("cannot create the peer certificate", exception);
    }
  }

  private static SslContext buildContext(SslContextBuilder builder) throws IOException {
    return builder
        .sslProvider(SslProvider.OPENSSL_REFCNT)
        .protocols("TLSv1.3")
        .trustManager(InsecureTrustManagerFactory.INSTANCE)
        .build();
  }

  /** The JDK parses certificates but has no public API to build one. */
  private static X509Certificate createCertificate(KeyPair keyPair)
      throws GeneralSecurityException {
    byte[] content =
        encodeDer(
            DER_SEQUENCE,
            SERIAL_NUMBER_1,
            ECDSA_WITH_SHA256,
            NAME_CN_TARNWELL,
            VALIDITY,
            NAME_CN_TARNWELL,
            keyPair.getPublic().getEncoded());
    java.security.Signature signer =
        java.security.Signature.getInstance("SHA256withECDSA", Corretto.PROVIDER);
    signer.initSign(keyPair.getPrivate());
    signer.update(content);
    byte[] encoded =
        encodeDer(
            DER_SEQUENCE,
            content,
            ECDSA_WITH_SHA256,
            encodeDer(DER_BIT_STRING, new byte[] {0}, signer.sign()));
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoded));
  }

  private static byte[] encodeDer(int tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(tag);
    if (length > 0xff) {
      output.write(0x82);
      output.write(length >> 8);
    } else if (length > 0x7f) {
      output.write(0x81);
    }
    output.write(length);
    Arrays.stream(parts).forEach(output::writeBytes);
    return output.toByteArray();
  }

  Hash getCertificateHash() {
    return certificateHash;
  }

  SslHandler createHandler(ByteBufAllocator allocator, boolean dialer) {
    SslHandler handler = (dialer ? dialerContext : listenerContext).newHandler(allocator);
    // PeerConnection has one timeout for the TLS handshake and the hello together.
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }
}
