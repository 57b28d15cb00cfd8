package org.tarnwell.client.transport;

import java.security.SecureRandom;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Defers the TLS stack and the trust store to the first HTTPS connection. The JDK's HTTP client
 * otherwise loads both when it is created, which delays a short process by 0.1 to 0.2 s.
 */
final class LazySslContext extends SSLContextSpi {
  private final Supplier<SSLContext> factory;
  private @Nullable SSLContext delegate;

  private LazySslContext(Supplier<SSLContext> factory) {
    this.factory = factory;
  }

  static SSLContext createContext(Supplier<SSLContext> factory) {
    return new SSLContext(new LazySslContext(factory), null, "TLS") {};
  }

  private synchronized SSLContext getDelegate() {
    if (delegate == null) {
      delegate = factory.get();
    }
    return delegate;
  }

  /** Parameters without values leave each engine with the delegate's defaults. */
  @Override
  protected SSLParameters engineGetDefaultSSLParameters() {
    return new SSLParameters();
  }

  @Override
  protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {
    throw new UnsupportedOperationException("the context is initialized by its factory");
  }

  @Override
  protected SSLEngine engineCreateSSLEngine() {
    return getDelegate().createSSLEngine();
  }

  @Override
  protected SSLEngine engineCreateSSLEngine(String host, int port) {
    return getDelegate().createSSLEngine(host, port);
  }

  @Override
  protected SSLSocketFactory engineGetSocketFactory() {
    return getDelegate().getSocketFactory();
  }

  @Override
  protected SSLServerSocketFactory engineGetServerSocketFactory() {
    return getDelegate().getServerSocketFactory();
  }

  @Override
  protected SSLSessionContext engineGetServerSessionContext() {
    return getDelegate().getServerSessionContext();
  }

  @Override
  protected SSLSessionContext engineGetClientSessionContext() {
    return getDelegate().getClientSessionContext();
  }
}
