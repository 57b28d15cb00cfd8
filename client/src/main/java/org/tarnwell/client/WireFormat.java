package org.tarnwell.client;

import java.util.Arrays;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;

/** The encoding of HTTP bodies. Both carry the same records. */
public enum WireFormat {
  JSON("application/json"),
  BINARY("application/vnd.tarnwell.v1+binary");

  private final String mediaType;

  WireFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  public String getMediaType() {
    return mediaType;
  }

  public <T> byte[] encodeValue(Class<T> type, T value) {
    return this == BINARY ? Encoding.encodeValue(type, value) : Json.writeValue(value);
  }

  public <T> T decodeValue(Class<T> type, byte[] bytes, int offset, int length) {
    return this == BINARY
        ? Encoding.decodeValue(type, bytes, offset, length)
        : Json.readValue(type, Arrays.copyOfRange(bytes, offset, offset + length));
  }
}
