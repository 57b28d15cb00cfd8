package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.MalformedException;

class ResponseBufferTest {
  private static final List<Batch.Item> ITEMS =
      IntStream.range(0, 20)
          .mapToObj(
              index ->
                  new Batch.Item(
                      index,
                      Answer.Problem.createProblem(ProblemCode.TIMEOUT, "é\n".repeat(index))))
          .toList();

  @ParameterizedTest
  @EnumSource(WireFormat.class)
  void decodesAnySplit(WireFormat format) {
    for (int seed = 0; seed < 200; seed++) {
      assertThat(decodeInChunks(format, encodeItems(format), new Random(seed)))
          .as("seed=%d", seed)
          .isEqualTo(ITEMS);
    }
  }

  @ParameterizedTest
  @EnumSource(WireFormat.class)
  void corruptionThrowsOnlyMalformedException(WireFormat format) {
    int malformedCount = 0;
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      byte[] bytes = encodeItems(format);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        decodeInChunks(format, bytes, random);
      } catch (MalformedException exception) {
        malformedCount++;
      }
    }
    assertThat(malformedCount).isPositive();
  }

  @Test
  void refusesOversizedItems() {
    assertThatThrownBy(() -> decodeInChunks(WireFormat.JSON, new byte[5000], new Random(1)))
        .hasMessageContaining("maxBytes=4096");
    assertThatThrownBy(
            () -> decodeInChunks(WireFormat.BINARY, new byte[] {0, 1, 0, 0}, new Random(1)))
        .hasMessageContaining("length=65536");
  }

  private static byte[] encodeItems(WireFormat format) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ITEMS.forEach(item -> output.writeBytes(FakeNetwork.encodeItem(format, item)));
    return output.toByteArray();
  }

  private static List<Batch.Item> decodeInChunks(WireFormat format, byte[] bytes, Random random) {
    ResponseBuffer buffer = new ResponseBuffer(format, 4096);
    List<Batch.Item> items = new ArrayList<>();
    for (int offset = 0; offset < bytes.length; ) {
      int length = Math.min(bytes.length - offset, random.nextInt(200));
      buffer.appendData(ByteBuffer.wrap(bytes, offset, length));
      buffer.drainItems(items::add);
      offset += length;
    }
    return items;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          502 | {"code":"not_found"}                                         | UNAVAILABLE
          404 | {"code":"not_found","type":"about:blank"}                    | UNAVAILABLE
          404 | {"code":"not_found","type":"urn:tarnwell:problem:not_found"} | NOT_FOUND
          """)
  void codeCountsOnlyInAProblemDocument(int status, String body, ProblemCode expectedCode) {
    ResponseBuffer buffer = new ResponseBuffer(WireFormat.JSON, 1024);
    buffer.appendData(ByteBuffer.wrap(body.getBytes(StandardCharsets.UTF_8)));
    assertThat(buffer.decodeProblem(status).code()).isEqualTo(expectedCode);
  }
}
