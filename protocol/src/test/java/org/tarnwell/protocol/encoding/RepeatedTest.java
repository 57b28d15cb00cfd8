package org.tarnwell.protocol.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RepeatedTest {
  @Repeated
  private record Cached(List<Long> items) {}

  private record Plain(List<Long> items) {}

  private record Link(@Nullable Link next, @Nullable Cached cached) {}

  @Test
  void equalInputDecodesToOneInstance() {
    byte[] bytes = Encoding.encodeValue(Cached.class, createCached(1));
    assertThat(Encoding.decodeValue(Cached.class, bytes))
        .isEqualTo(createCached(1))
        .isSameAs(Encoding.decodeValue(Cached.class, bytes.clone()));
  }

  @Test
  void valuesThatDifferInTheLastByteStayDistinct() {
    for (long lastItem : new long[] {2, 2, 3, 2}) {
      Cached value = createCached(lastItem);
      byte[] bytes = Encoding.encodeValue(Cached.class, value);
      assertThat(bytes).isEqualTo(Encoding.encodeValue(Plain.class, new Plain(value.items)));
      assertThat(Encoding.decodeValue(Cached.class, bytes)).isEqualTo(value);
    }
  }

  @Test
  void cachedValueIsSubjectToTheLimitsOfLengthAndItems() {
    byte[] bytes = Encoding.encodeValue(Cached.class, createCached(4));
    Encoding.decodeValue(Cached.class, bytes);
    assertThatThrownBy(() -> Encoding.decodeValue(Cached.class, bytes, 0, bytes.length - 1))
        .hasMessageContaining("truncated");
    assertThatThrownBy(() -> Encoding.decodeBoundedValue(Cached.class, bytes, 8))
        .hasMessageContaining("itemCount=9 exceeds maxItemCount=8");
  }

  @Test
  void cachedValueIsSubjectToTheLimitOfDepth() {
    Link link = new Link(null, createCached(5));
    for (int depth = 2; depth < Encoding.MAX_DEPTH; depth++) {
      link = new Link(link, null);
    }
    byte[] bytes = Encoding.encodeValue(Link.class, link);
    assertThat(Encoding.decodeValue(Link.class, bytes)).isEqualTo(link);
    Link tooDeep = new Link(link, null);
    assertThatThrownBy(() -> Encoding.encodeValue(Link.class, tooDeep))
        .hasMessageContaining("maxDepth");
    byte[] tooDeepBytes = new byte[bytes.length + 2];
    tooDeepBytes[0] = 1;
    System.arraycopy(bytes, 0, tooDeepBytes, 1, bytes.length);
    assertThatThrownBy(() -> Encoding.decodeValue(Link.class, tooDeepBytes))
        .hasMessageContaining("maxDepth");
  }

  private static Cached createCached(long lastItem) {
    return new Cached(
        LongStream.concat(LongStream.range(0, 8), LongStream.of(lastItem)).boxed().toList());
  }
}
