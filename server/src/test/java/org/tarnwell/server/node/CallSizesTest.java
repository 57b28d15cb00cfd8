package org.tarnwell.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;

final class CallSizesTest {
  private static final Set<Class<?>> VARIABLE_TYPES = Set.of(List.class, Bytes.class, String.class);

  @Test
  void estimateCoversEveryComponentOfVariableSize() {
    assertThat(listVariableComponents(LedgerCall.class))
        .containsOnly(
            "GetAbsence.ids",
            "MultiTransfer.rows",
            // Their constructors bound these within the base size.
            "MultiTransfer.batchId",
            "Precondition.unusedIds",
            "Transfer.memo",
            "MerklePath.siblings");
  }

  @Test
  void shortReadsAndCallsForCreditsTakeOneUnitUnlessEscalated() {
    PublicKey wallet = PublicKey.wrapArray(new byte[PublicKey.LENGTH]);
    for (Call call : List.of(new Call.Read(wallet, null, 0, 20), new Call.GetCredit(1, 1))) {
      assertThat(CallSizes.countUnits(new LedgerCall(0, false, call, null), 2)).isEqualTo(1);
      assertThat(CallSizes.countUnits(new LedgerCall(0, true, call, null), 2)).isEqualTo(2);
    }
    for (Call call : List.of(new Call.Read(wallet, null, 0, 33), new Call.Watch(wallet, 0))) {
      assertThat(CallSizes.countUnits(new LedgerCall(0, false, call, null), 2)).isEqualTo(2);
    }
  }

  private static Stream<String> listVariableComponents(Class<?> type) {
    if (type.isSealed()) {
      return Arrays.stream(type.getPermittedSubclasses())
          .flatMap(CallSizesTest::listVariableComponents);
    }
    RecordComponent[] components =
        type.isRecord() ? type.getRecordComponents() : new RecordComponent[0];
    return Arrays.stream(components)
        .flatMap(
            component ->
                VARIABLE_TYPES.contains(component.getType())
                    ? Stream.of(type.getSimpleName() + "." + component.getName())
                    : listVariableComponents(component.getType()));
  }
}
