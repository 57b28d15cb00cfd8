package org.tarnwell.server.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;

/** Tests a server's TLS files, because Netty also loads a key of another certificate. */
final class TlsCheck {
  private TlsCheck() {}

  /** Runs one handshake in memory. It proves possession of the key, and nothing about trust. */
  static void requireHandshake(SslContext context) throws IOException {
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

  private static void forwardOutput(EmbeddedChannel sender, EmbeddedChannel recipient) {
    for (Object message; (message = sender.readOutbound()) != null; ) {
      recipient.writeInbound(message);
    }
  }
}
