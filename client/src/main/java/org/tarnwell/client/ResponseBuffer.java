package org.tarnwell.client;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.MalformedException;

/** The bounded, unconsumed part of a response body, and the framing of a batch response. */
final class ResponseBuffer {
  private final WireFormat format;
  private final int maxBytes;
  private byte[] bytes = new byte[0];
  private int length;

  /** The prefix that is known to have no newline. */
  private int scannedLength;

  ResponseBuffer(WireFormat format, int maxBytes) {
    this.format = format;
    this.maxBytes = maxBytes;
  }

  void appendData(ByteBuffer data) {
    int count = data.remaining();
    if (count > maxBytes - length) {
      throw new MalformedException("response item exceeds maxBytes=" + maxBytes);
    }
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, length + count, maxBytes));
    }
    data.get(bytes, length, count);
    length += count;
  }

  /**
   * Consumes every complete item: a line of JSON, or a big-endian u32 length and that many bytes.
   */
  void drainItems(Consumer<Batch.Item> consumer) {
    int offset = format == WireFormat.BINARY ? drainFrames(consumer) : drainLines(consumer);
    if (offset > 0) {
      length -= offset;
      System.arraycopy(bytes, offset, bytes, 0, length);
    }
    scannedLength = length;
  }

  <T> T decodeAll(Class<T> type) {
    return format.decodeValue(type, bytes, 0, length);
  }

  /** Interprets the body as an RFC 9457 document, or only the status if a proxy answered. */
  Answer.Problem decodeProblem(int status) {
    try {
      // A gateway's own error may have a code too, but not the type that belongs to it.
      if (WireFormat.JSON.decodeValue(Object.class, bytes, 0, length) instanceof Map<?, ?> document
          && document.get("code") instanceof String code
          && ("urn:tarnwell:problem:" + code).equals(document.get("type"))) {
        return Answer.Problem.createProblem(
            ProblemCode.valueOf(code.toUpperCase(Locale.ROOT)),
            String.valueOf(document.get("detail")));
      }
    } catch (MalformedException | IllegalArgumentException exception) {
      return createProblem(status);
    }
    return createProblem(status);
  }

  private static Answer.Problem createProblem(int status) {
    return Answer.Problem.createProblem(
        Stream.of(ProblemCode.OVERLOADED, ProblemCode.TOO_LARGE)
            .filter(code -> code.getHttpStatus() == status)
            .findFirst()
            .orElse(ProblemCode.UNAVAILABLE),
        "HTTP status=" + status + " without a problem document");
  }

  private int drainFrames(Consumer<Batch.Item> consumer) {
    int offset = 0;
    while (length - offset >= Integer.BYTES) {
      int frameBytes = ByteBuffer.wrap(bytes).getInt(offset);
      if (frameBytes < 0 || frameBytes > maxBytes) {
        throw new MalformedException(
            "frame length="
                + Integer.toUnsignedString(frameBytes)
                + " exceeds maxBytes="
                + maxBytes);
      }
      if (length - offset - Integer.BYTES < frameBytes) {
        break;
      }
      consumer.accept(
          format.decodeValue(Batch.Item.class, bytes, offset + Integer.BYTES, frameBytes));
      offset += Integer.BYTES + frameBytes;
    }
    return offset;
  }

  private int drainLines(Consumer<Batch.Item> consumer) {
    int offset = 0;
    for (int index = scannedLength; index < length; index++) {
      if (bytes[index] == '\n') {
        consumer.accept(format.decodeValue(Batch.Item.class, bytes, offset, index - offset));
        offset = index + 1;
      }
    }
    return offset;
  }
}
