package org.tarnwell.cli;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.tarnwell.client.transport.JdkTransport;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.encoding.Encoding;

/** Makes one node dishonest, by rewriting the answers of its batches. */
final class ForgingTransport implements Transport {
  private final Transport network = new JdkTransport();
  private final String nodeUrl;
  private final UnaryOperator<Answer> forger;

  ForgingTransport(String nodeUrl, UnaryOperator<Answer> forger) {
    this.nodeUrl = nodeUrl;
    this.forger = forger;
  }

  @Override
  public void sendExchange(Exchange exchange, ResponseHandler handler) {
    boolean isForged = exchange.uri().toString().equals(nodeUrl + "/v1/batch");
    network.sendExchange(exchange, isForged ? new ForgingHandler(handler) : handler);
  }

  @Override
  public void close() {
    network.close();
  }

  private final class ForgingHandler implements ResponseHandler {
    private final ResponseHandler handler;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();

    ForgingHandler(ResponseHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onStatus(int status) {
      handler.onStatus(status);
    }

    @Override
    public void onData(ByteBuffer data) {
      body.writeBytes(readBytes(data, data.remaining()));
    }

    @Override
    public void onComplete() {
      for (ByteBuffer items = ByteBuffer.wrap(body.toByteArray()); items.hasRemaining(); ) {
        Batch.Item item = Encoding.decodeValue(Batch.Item.class, readBytes(items, items.getInt()));
        byte[] forged =
            Encoding.encodeValue(
                Batch.Item.class, new Batch.Item(item.index(), forger.apply(item.answer())));
        handler.onData(
            ByteBuffer.allocate(Integer.BYTES + forged.length)
                .putInt(forged.length)
                .put(forged)
                .flip());
      }
      handler.onComplete();
    }

    @Override
    public void onFailure(Throwable cause) {
      handler.onFailure(cause);
    }

    private static byte[] readBytes(ByteBuffer buffer, int length) {
      byte[] bytes = new byte[length];
      buffer.get(bytes);
      return bytes;
    }
  }
}
