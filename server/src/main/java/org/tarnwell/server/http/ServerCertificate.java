package org.tarnwell.server.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.server.config.TlsConfig;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Log;

/**
 * The certificate of a process's HTTPS listeners, which follows its PEM files. A connection keeps
 * the certificate that it was accepted with. Thread-safe.
 */
public final class ServerCertificate {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration EXPIRY_NOTICE = Duration.ofDays(14);

  /** The content of both files, in ISO 8859-1. */
  private record PemFiles(String certificateChain, String privateKey) {}

  private record Identity(PemFiles files, SslContext context, List<X509Certificate> chain) {}

  private final Path certificateFile;
  private final Path privateKeyFile;
  private volatile Identity identity;

  // Confined to the polling thread.
  private @Nullable PemFiles previousFiles;
  private @Nullable String loggedFailure;

  /** Loads the files that config names, relative to configFile. */
  public ServerCertificate(Path configFile, TlsConfig config) throws IOException {
    certificateFile = configFile.resolveSibling(config.certificateFile());
    privateKeyFile = configFile.resolveSibling(config.privateKeyFile());
    identity = createIdentity(readFiles());
  }

  /** Loads config's files, and reloads them until loop closes. Returns null if config is null. */
  public static @Nullable ServerCertificate watchFiles(
      CoreLoop loop, Path configFile, @Nullable TlsConfig config) throws IOException {
    if (config == null) {
      return null;
    }
    ServerCertificate certificate = new ServerCertificate(configFile, config);
    // File access and the test handshake must not delay the loop.
    Thread.ofPlatform().daemon().name("tls-reload").start(() -> certificate.pollUntilClosed(loop));
    return certificate;
  }

  SslHandler createHandler(ByteBufAllocator allocator) {
    return identity.context.newHandler(allocator);
  }

  public Instant getExpiry() {
    return identity.chain.getFirst().getNotAfter().toInstant();
  }

  public boolean isExpiryNear() {
    return Instant.now().plus(EXPIRY_NOTICE).isAfter(getExpiry());
  }

  private void pollUntilClosed(CoreLoop loop) {
    try {
      while (!loop.getEventLoop().isShuttingDown()) {
        String failure = pollFiles();
        if (failure != null && !failure.equals(loggedFailure)) {
          Log.logWarning(
              "certificate_refused",
              "keeping the certificate that is valid until %s: %s".formatted(getExpiry(), failure));
        }
        loggedFailure = failure;
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Takes changed files once two consecutive calls have read the same content, because a chain that
   * is being written can look complete. Returns why it refuses them, or null.
   */
  @Nullable String pollFiles() {
    try {
      PemFiles files = readFiles();
      boolean isStable = files.equals(previousFiles);
      previousFiles = files;
      if (isStable && !files.equals(identity.files)) {
        requireWholeBlocks(files.certificateChain);
        Identity renewed = createIdentity(files);
        renewed.chain.getFirst().checkValidity();
        TlsCheck.requireKnownAuthority(renewed.chain, identity.chain);
        identity = renewed;
        Log.logInfo(
            "certificate_reloaded",
            "certificate_file=%s is valid until %s".formatted(certificateFile, getExpiry()));
      }
      return null;
    } catch (CertificateException outOfPeriod) {
      return "certificate_file is expired or not yet valid: " + outOfPeriod.getMessage();
    } catch (IOException failure) {
      return failure.toString();
    }
  }

  /** Netty ignores an unterminated block, and would serve a chain without its last certificate. */
  private static void requireWholeBlocks(String pem) throws IOException {
    List<String> delimiters =
        pem.lines().map(String::strip).filter(line -> line.startsWith("-")).toList();
    if (delimiters.isEmpty() || !delimiters.getLast().matches("-----END [^-]+-----")) {
      throw new IOException("certificate_file is truncated: its last PEM block has no END line");
    }
  }

  private PemFiles readFiles() throws IOException {
    return new PemFiles(
        Files.readString(certificateFile, StandardCharsets.ISO_8859_1),
        Files.readString(privateKeyFile, StandardCharsets.ISO_8859_1));
  }

  private static Identity createIdentity(PemFiles files) throws IOException {
    try {
      SslContext context =
          SslContextBuilder.forServer(
                  openStream(files.certificateChain), openStream(files.privateKey))
              .build();
      return new Identity(files, context, TlsCheck.runHandshake(context));
    } catch (RuntimeException invalid) {
      throw new IOException("cannot load TLS files: " + invalid.getMessage(), invalid);
    }
  }

  private static ByteArrayInputStream openStream(String content) {
    return new ByteArrayInputStream(content.getBytes(StandardCharsets.ISO_8859_1));
  }
}
