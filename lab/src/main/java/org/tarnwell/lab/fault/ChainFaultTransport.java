package org.tarnwell.lab.fault;

import java.net.ConnectException;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.server.http.Exchange;

/** Applies delays and isolation between wallets and the chain. Nodes apply their own. */
public final class ChainFaultTransport implements Transport {
  private final Transport transport;
  private final String chainAuthority;
  private volatile FaultState state;

  public ChainFaultTransport(
      Transport transport, NetworkDescriptor network, FaultState initialState) {
    this.transport = transport;
    this.chainAuthority = URI.create(network.chainUrl()).getRawAuthority();
    this.state = initialState;
  }

  /** Takes the state of {@link ResolvedFault#CHAIN}. */
  public void setState(FaultState chainState) {
    state = chainState;
  }

  @Override
  public void sendExchange(Exchange exchange, ResponseHandler handler) {
    FaultState chainState = state;
    long roundTripUs = chainState.walletDelayUs() + chainState.sendDelayUs();
    if ((roundTripUs == 0 && !chainState.isolated())
        || !chainAuthority.equals(exchange.uri().getRawAuthority())) {
      transport.sendExchange(exchange, handler);
    } else if (chainState.isolated()) {
      CompletableFuture.delayedExecutor(exchange.timeout().toMillis(), TimeUnit.MILLISECONDS)
          .execute(() -> handler.onFailure(new ConnectException("the chain is isolated")));
    } else {
      CompletableFuture.delayedExecutor(roundTripUs, TimeUnit.MICROSECONDS)
          .execute(() -> transport.sendExchange(exchange, handler));
    }
  }

  @Override
  public void close() {
    transport.close();
  }
}
