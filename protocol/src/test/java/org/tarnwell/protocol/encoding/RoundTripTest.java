package org.tarnwell.protocol.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.protocol.ProtocolTypes;

/** Seeded round trips and mutation fuzzing of every protocol type in both encodings. */
class RoundTripTest {
  private static final int VALUE_COUNT = 40;
  private static final int MUTATION_COUNT = 20;

  static Stream<Class<?>> listTypes() throws Exception {
    return Stream.concat(
        Stream.of(Samples.Everything.class, Samples.Node.class, Samples.NestedExtended.class),
        ProtocolTypes.listTypes().stream());
  }

  @ParameterizedTest
  @MethodSource("listTypes")
  <T> void binaryEncodingIsCanonical(Class<T> type) {
    RandomValues random = new RandomValues(type.getName().hashCode());
    for (int index = 0; index < VALUE_COUNT; index++) {
      T value = random.createValue(type);
      byte[] bytes = Encoding.encodeValue(type, value);
      assertThat(Encoding.decodeValue(type, bytes)).isEqualTo(value).hasSameHashCodeAs(value);
      assertThat(Samples.checkBinaryInput(type, Arrays.copyOf(bytes, bytes.length + 1))).isFalse();
      for (int mutation = 0; mutation < MUTATION_COUNT; mutation++) {
        Samples.checkBinaryInput(type, random.mutateBytes(bytes));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listTypes")
  <T> void jsonPreservesValues(Class<T> type) {
    RandomValues random = new RandomValues(type.getName().hashCode());
    for (int index = 0; index < VALUE_COUNT; index++) {
      T value = random.createValue(type);
      byte[] bytes = Json.writeValue(value);
      assertThat(Json.readValue(type, bytes)).isEqualTo(value);
      assertThat(Json.readValue(type, Json.writeIndented(value))).isEqualTo(value);
      for (int mutation = 0; mutation < MUTATION_COUNT; mutation++) {
        Samples.checkJsonInput(type, random.mutateBytes(bytes));
      }
    }
  }
}
