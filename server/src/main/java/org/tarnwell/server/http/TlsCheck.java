package org.tarnwell.server.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;

/** Tests a server's TLS files, because Netty also loads a key of another certificate. */
final class TlsCheck {
  private TlsCheck() {}

  /**
   * Runs one handshake in memory, and returns the chain that a client receives. It proves
   * possession of the key, and nothing about trust.
   */
  static List<X509Certificate> runHandshake(SslContext context) throws IOException {
    SslHandler clientHandler =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    try {
      while (!client.outboundMessages().isEmpty()) {
        forwardOutput(client, server);
        forwardOutput(server, client);
      }
      return Stream.of(clientHandler.engine().getSession().getPeerCertificates())
          .map(X509Certificate.class::cast)
          .toList();
    } catch (DecoderException failure) {
      throw new IOException(
          "private_key_file is not the key of the first certificate in certificate_file: "
              + failure.getMessage(),
          failure);
    } finally {
      client.releaseOutbound();
      server.releaseOutbound();
    }
  }

  /**
   * Throws unless chain reaches a root of its own, the authority that formerChain ends at, or one
   * that the JVM trusts. No other sign shows that a file was cut between two certificates.
   */
  static void requireKnownAuthority(List<X509Certificate> chain, List<X509Certificate> formerChain)
      throws IOException {
    Set<X500Principal> authorities = listTrustedAuthorities();
    authorities.add(formerChain.getLast().getIssuerX500Principal());
    for (X509Certificate certificate : chain) {
      X500Principal issuer = certificate.getIssuerX500Principal();
      if (authorities.contains(issuer) || issuer.equals(certificate.getSubjectX500Principal())) {
        return;
      }
    }
    throw new IOException(
        "certificate_file is truncated or has a new authority: append the certificate of "
            + chain.getLast().getIssuerX500Principal());
  }

  private static Set<X500Principal> listTrustedAuthorities() throws IOException {
    try {
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init((KeyStore) null);
      return Stream.of(((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers())
          .map(X509Certificate::getSubjectX500Principal)
          .collect(Collectors.toCollection(HashSet::new));
    } catch (GeneralSecurityException failure) {
      throw new IOException("cannot read the JVM's trust store: " + failure.getMessage(), failure);
    }
  }

  private static void forwardOutput(EmbeddedChannel sender, EmbeddedChannel recipient) {
    for (Object message; (message = sender.readOutbound()) != null; ) {
      recipient.writeInbound(message);
    }
  }
}
