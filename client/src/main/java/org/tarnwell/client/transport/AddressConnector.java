package org.tarnwell.client.transport;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.URI;
import java.net.URL;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * Connects to one address, whatever host a URI names. The Host header, the TLS server name and the
 * certificate check still use that host, which {@link HttpClient} cannot do.
 */
final class AddressConnector extends SSLSocketFactory {
  private final InetSocketAddress address;
  private final HttpClient client;

  /** Takes the TLS context and parameters of client. */
  AddressConnector(InetAddress host, int port, HttpClient client) {
    // The JDK would resolve the name of a proxy's address again.
    this.address = new InetSocketAddress(InetAddress.ofLiteral(host.getHostAddress()), port);
    this.client = client;
  }

  HttpURLConnection openConnection(URI uri) throws IOException {
    // A request target must not have the URI's user information.
    URL url = URI.create(uri.toASCIIString().replaceFirst("^(\\w+://)[^/?#]*@", "$1")).toURL();
    if (!url.getProtocol().equals("https")) {
      return openPlainConnection(url);
    }
    HttpsURLConnection connection = (HttpsURLConnection) url.openConnection(Proxy.NO_PROXY);
    connection.setSSLSocketFactory(this);
    return connection;
  }

  private HttpURLConnection openPlainConnection(URL url) throws IOException {
    if (!Boolean.getBoolean("sun.net.http.allowRestrictedHeaders")
        && !url.getHost().contains("_")) {
      // This sends the target in absolute form. nginx refuses one with an underscore.
      return (HttpURLConnection) url.openConnection(new Proxy(Proxy.Type.HTTP, address));
    }
    if (isDefaultAddress(url.getHost())) {
      return (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
    }
    String literal = address.getHostString();
    String host = literal.contains(":") ? "[" + literal + "]" : literal;
    URI target = URI.create("http://" + host + ":" + address.getPort() + url.getFile());
    HttpURLConnection connection =
        (HttpURLConnection) target.toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestProperty("Host", url.getAuthority());
    return connection;
  }

  /** Returns whether the JDK itself connects to this address for host, and so keeps the name. */
  private boolean isDefaultAddress(String host) {
    try {
      return InetAddress.getByName(host).equals(address.getAddress());
    } catch (UnknownHostException _) {
      return false;
    }
  }

  /** Returns a plain socket, over which HttpsURLConnection layers TLS once it is connected. */
  @Override
  public Socket createSocket() {
    return new Socket(Proxy.NO_PROXY) {
      @Override
      public void connect(SocketAddress endpoint, int timeoutMs) throws IOException {
        super.connect(address, timeoutMs);
      }
    };
  }

  @Override
  public Socket createSocket(Socket plain, String host, int port, boolean autoClose)
      throws IOException {
    SSLSocket socket = (SSLSocket) getDelegate().createSocket(plain, host, port, autoClose);
    SSLParameters parameters = client.sslParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    // The JDK derives no server name from a host without a dot, and allows none with an underscore.
    if (!host.contains(".") && !host.contains("_")) {
      parameters.setServerNames(List.of(new SNIHostName(host)));
    }
    socket.setSSLParameters(parameters);
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    Socket plain = createSocket();
    plain.connect(address);
    return createSocket(plain, host, port, true);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("localHost is not supported");
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException("host must be a name");
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("host must be a name");
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return getDelegate().getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return getDelegate().getSupportedCipherSuites();
  }

  private SSLSocketFactory getDelegate() {
    return client.sslContext().getSocketFactory();
  }
}
