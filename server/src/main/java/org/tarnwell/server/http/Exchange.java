package org.tarnwell.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.*;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.WireFormat;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.runtime.Sockets;

/**
 * One request and its response. Output to a closed connection is discarded. Confined to its
 * listener's loop, unless a method says otherwise.
 */
public final class Exchange {
  private static final HttpRequest RELEASED_REQUEST =
      new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
  private static final QueryStringDecoder RELEASED_URI = new QueryStringDecoder("/");

  private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://[^/?]*/?");

  private final HttpConnection connection;
  private final int reservedBytes;
  private final WireFormat responseFormat;
  private final boolean keepAlive;
  private final boolean supportsChunks;
  private final boolean headOnly;
  private final HttpHeaders responseHeaders = new DefaultHttpHeaders();
  private HttpRequest request;
  private QueryStringDecoder uri;
  private byte[] body;
  private Map<String, String> pathParameters = Map.of();
  private final List<byte[]> streamParts = new ArrayList<>();
  private final AtomicInteger streamBytes = new AtomicInteger();
  private boolean streamHeadersSent;
  private boolean streamFlushRequested;
  private volatile boolean finished;

  Exchange(HttpConnection connection, HttpRequest request, byte[] body, int reservedBytes) {
    this.connection = connection;
    this.request = request;
    this.uri = new QueryStringDecoder(removeOrigin(request.uri()));
    this.body = body;
    this.reservedBytes = reservedBytes;
    this.responseFormat = AcceptHeader.selectFormat(request.headers().get("accept", ""));
    this.supportsChunks = request.protocolVersion().equals(HttpVersion.HTTP_1_1);
    this.keepAlive = supportsChunks && HttpUtil.isKeepAlive(request);
    this.headOnly = request.method().equals(HttpMethod.HEAD);
  }

  /** A server must accept a target in absolute form (RFC 9112, section 3.2.2). */
  private static String removeOrigin(String target) {
    return target.startsWith("/") ? target : ORIGIN.matcher(target).replaceFirst("/");
  }

  /**
   * Returns GET for HEAD, whose response the codec sends without its body. So it does for an
   * OPTIONS that is no CORS preflight, because HAProxy's health checks use that method.
   */
  public String getMethod() {
    boolean isProbe =
        request.method().equals(HttpMethod.OPTIONS)
            && !request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
    return headOnly || isProbe ? "GET" : request.method().name();
  }

  /** Returns the path without percent-decoding; no route needs it. */
  public String getPath() {
    return uri.rawPath();
  }

  public @Nullable String findHeader(String name) {
    return request.headers().get(name);
  }

  void setPathParameters(Map<String, String> parameters) {
    pathParameters = parameters;
  }

  public <T> T parsePathParameter(String name, Function<String, T> parser) {
    String text = Objects.requireNonNull(pathParameters.get(name), name);
    return ApiException.parseInput(name, () -> parser.apply(text));
  }

  public <T> Optional<T> parseQueryParameter(String name, Function<String, T> parser) {
    List<String> values =
        ApiException.parseInput("query", () -> uri.parameters().getOrDefault(name, List.of()));
    if (values.size() > 1) {
      throw new ApiException(ProblemCode.MALFORMED, "query parameter=" + name + " is repeated");
    }
    return values.stream()
        .findFirst()
        .map(text -> ApiException.parseInput(name, () -> parser.apply(text)));
  }

  public void requireKnownQueryParameters(List<String> knownNames) {
    for (String name : ApiException.parseInput("query", () -> uri.parameters().keySet())) {
      if (!knownNames.contains(name)) {
        throw new ApiException(
            ProblemCode.MALFORMED, "query parameter=" + name + " is not one of " + knownNames);
      }
    }
  }

  public boolean parseQueryFlag(String name) {
    return parseQueryParameter(
            name,
            text ->
                switch (text) {
                  case "true" -> true;
                  case "false" -> false;
                  default -> throw new IllegalArgumentException("expected true or false");
                })
        .orElse(false);
  }

  /** Decodes the body according to its Content-Type. */
  public <T> T parseBody(Class<T> type) {
    String contentType =
        Objects.requireNonNullElse(findHeader("content-type"), WireFormat.JSON.getMediaType())
            .toLowerCase(Locale.ROOT);
    for (WireFormat format : WireFormat.values()) {
      if (contentType.startsWith(format.getMediaType())) {
        return ApiException.parseInput(
            "body", () -> format.decodeValue(type, body, 0, body.length));
      }
    }
    throw new ApiException(
        ProblemCode.MALFORMED,
        415,
        "content type="
            + contentType
            + " is unsupported; expected "
            + WireFormat.JSON.getMediaType()
            + " or "
            + WireFormat.BINARY.getMediaType());
  }

  /** Decodes the body as JSON, whatever its Content-Type. */
  public <T> T parseJsonBody(Class<T> type) {
    return ApiException.parseInput("body", () -> Json.readValue(type, body));
  }

  /**
   * Frees the request once its handler has returned, and returns the bytes reserved for it. A
   * waiting exchange outlives its connection, so it must retain nothing whose size a client chose.
   */
  int releaseRequest() {
    request = RELEASED_REQUEST;
    uri = RELEASED_URI;
    pathParameters = Map.of();
    body = new byte[0];
    return reservedBytes;
  }

  public WireFormat getResponseFormat() {
    return responseFormat;
  }

  /** Returns the address to which per-client limits apply. */
  public InetAddress getClientAddress() {
    return connection.getClientAddress();
  }

  /** Counts calls against the rate limit of the client's address, or refuses the request. */
  public void chargeCalls(int count) {
    connection.chargeCalls(count);
  }

  /** Runs handler if the connection closes before the response is complete, or has closed. */
  public void setCloseHandler(Runnable handler) {
    if (isOpen()) {
      connection.setCloseHandler(handler);
    } else {
      handler.run();
    }
  }

  /** Returns whether more output would reach the client. Thread-safe. */
  public boolean isOpen() {
    return connection.isOpen() && !(headOnly && finished);
  }

  /** Returns false while the client is too far behind in reading. Thread-safe. */
  public boolean isWritable() {
    return connection.isWritable(streamBytes.get());
  }

  public void setHeader(String name, String value) {
    responseHeaders.set(name, value);
  }

  public <T> void sendResponse(int status, Class<T> type, T value) {
    WireFormat format = getResponseFormat();
    respondBytes(status, format.getMediaType(), format.encodeValue(type, value));
  }

  public void respondJson(int status, Record value) {
    respondBytes(status, WireFormat.JSON.getMediaType(), Json.writeValue(value));
  }

  public void respondProblem(Answer.Problem problem) {
    respondProblem(ProblemDocument.createDocument(problem, problem.code().getHttpStatus(), null));
  }

  public void respondProblem(ApiException exception) {
    respondProblem(exception.toDocument());
  }

  public void respondProblem(ProblemDocument document) {
    if (document.status() == 429 || document.status() == 503) {
      setHeader("retry-after", "1");
    } else if (document.status() == 401) {
      setHeader("www-authenticate", "Bearer");
    }
    respondBytes(document.status(), ProblemDocument.MEDIA_TYPE, Json.writeValue(document));
  }

  public void respondEmpty(int status) {
    writeFullResponse(status, new byte[0]);
  }

  /** Does not copy content, so many responses can share it. */
  public void respondBytes(int status, String mediaType, byte[] content) {
    setHeader("content-type", mediaType);
    writeFullResponse(status, content);
  }

  private void writeFullResponse(int status, byte[] content) {
    finished = true;
    connection.chargeOutput(content.length);
    responseHeaders.setInt(HttpHeaderNames.CONTENT_LENGTH, content.length);
    connection.writeHead(
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(content),
            responseHeaders,
            EmptyHttpHeaders.INSTANCE),
        keepAlive);
    connection.finishExchange(keepAlive);
  }

  /** Appends to a streamed 200 response. The headers and all data of one turn share a packet. */
  public void writeStream(String mediaType, byte[] data) {
    if (finished || !isOpen()) {
      return;
    }
    streamParts.add(data);
    streamBytes.addAndGet(data.length);
    if (headOnly) {
      finished = true;
    }
    if (!streamFlushRequested) {
      streamFlushRequested = true;
      connection.getLoop().runBeforeFlush(() -> flushStream(mediaType));
    }
  }

  /** Ends the stream. Call it in the event of the last write. */
  public void finishStream() {
    finished = true;
  }

  private void flushStream(String mediaType) {
    streamFlushRequested = false;
    if (!streamHeadersSent) {
      streamHeadersSent = true;
      setHeader("content-type", mediaType);
      // Otherwise nginx holds each answer back until its buffer is full.
      setHeader("x-accel-buffering", "no");
      if (supportsChunks) {
        responseHeaders.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
      }
      connection.writeHead(
          new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, responseHeaders),
          keepAlive);
    }
    connection.chargeOutput(streamBytes.get());
    if (connection.isOpen()) {
      ByteBuf content = Sockets.ALLOCATOR.directBuffer(streamBytes.get());
      streamParts.forEach(content::writeBytes);
      connection.writeContent(
          finished ? new DefaultLastHttpContent(content) : new DefaultHttpContent(content));
    }
    streamParts.clear();
    streamBytes.set(0);
    if (finished) {
      connection.finishExchange(keepAlive);
    }
  }
}
