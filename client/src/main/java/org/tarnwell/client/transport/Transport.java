package org.tarnwell.client.transport;

import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Performs HTTP exchanges with streamed responses. Implementations are thread-safe. */
public interface Transport extends AutoCloseable {
  /** Starts an exchange without blocking. Never throws: every failure goes to handler. */
  void sendExchange(Exchange exchange, ResponseHandler handler);

  @Override
  void close();

  /**
   * One HTTP request. Redirects are not followed.
   *
   * @param mediaType the Accept header, and the Content-Type of body
   * @param body of a POST; null for a GET
   * @param timeout for the whole exchange, the response body included
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Exchange(URI uri, String mediaType, byte @Nullable [] body, Duration timeout) {}

  /**
   * Receives onStatus, any number of onData, and exactly one of onComplete and onFailure, one call
   * at a time. An exception from onStatus or onData aborts the exchange and goes to onFailure.
   */
  interface ResponseHandler {
    void onStatus(int status);

    /** The buffer is valid only during the call. */
    void onData(ByteBuffer data);

    void onComplete();

    void onFailure(Throwable cause);
  }
}
