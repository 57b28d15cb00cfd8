package org.tarnwell.protocol.encoding;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.chain.Transaction;

/**
 * Coverage-guided fuzzing: {@code JAZZER_FUZZ=1 bin/mvn test -pl protocol
 * -Dtest=ParserFuzzTest#fuzzJson}. Without that variable it runs only the seed inputs, and {@link
 * RoundTripTest} checks seeded mutations.
 */
class ParserFuzzTest {
  private static final List<Class<?>> TYPES =
      List.of(Samples.Everything.class, Batch.class, Batch.Item.class, Transaction.class);

  static Stream<byte[]> createBinarySeeds() {
    return IntStream.range(0, 40)
        .mapToObj(seed -> createEncoding(TYPES.get(seed % TYPES.size()), seed));
  }

  static Stream<byte[]> createJsonSeeds() {
    return IntStream.range(0, 40)
        .mapToObj(
            seed ->
                Json.writeValue(
                    new RandomValues(seed).createValue(TYPES.get(seed % TYPES.size()))));
  }

  @MethodSource("createBinarySeeds")
  @FuzzTest(maxDuration = "1m")
  void fuzzBinary(byte[] input) {
    if (input != null) {
      TYPES.forEach(type -> Samples.checkBinaryInput(type, input));
    }
  }

  @MethodSource("createJsonSeeds")
  @FuzzTest(maxDuration = "1m")
  void fuzzJson(byte[] input) {
    if (input != null) {
      TYPES.forEach(type -> Samples.checkJsonInput(type, input));
    }
  }

  private static <T> byte[] createEncoding(Class<T> type, long seed) {
    return Encoding.encodeValue(type, new RandomValues(seed).createValue(type));
  }
}
