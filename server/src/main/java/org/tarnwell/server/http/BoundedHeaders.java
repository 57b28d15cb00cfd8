package org.tarnwell.server.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/**
 * Request headers with a limited count. Netty limits only their bytes, and a line of 4 bytes takes
 * over 100 bytes of heap.
 */
final class BoundedHeaders extends DefaultHttpHeaders {
  static final int MAX_COUNT = 64;

  static final HttpHeadersFactory FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new BoundedHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return new BoundedHeaders();
        }
      };

  @Override
  public HttpHeaders add(CharSequence name, Object value) {
    if (size() >= MAX_COUNT) {
      throw new TooLongHttpHeaderException("more than " + MAX_COUNT + " headers");
    }
    return super.add(name, value);
  }
}
