package org.tarnwell.protocol.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;

/** A client confirms only the headers that an answer lists, so each kind must list them all. */
class AnswerHeadersTest {
  /** The auditor replays an UpdatePage up to a certificate that it has read separately. */
  static List<Class<?>> listAnswerTypes() {
    List<Class<?>> types = new ArrayList<>(List.of(Answer.class.getPermittedSubclasses()));
    types.remove(Answer.UpdatePage.class);
    return types;
  }

  private static void collectCertificates(Object value, List<Object> certificates)
      throws ReflectiveOperationException {
    if (value instanceof QuorumProof.Certificate) {
      certificates.add(value);
    } else if (value instanceof List<?> items) {
      for (Object item : items) {
        collectCertificates(item, certificates);
      }
    } else if (value instanceof Answer.Outcome outcome) {
      // OutcomeChecks requires that the credit has the same proven header.
      collectCertificates(outcome.proof(), certificates);
    } else if (value instanceof Record) {
      for (RecordComponent component : value.getClass().getRecordComponents()) {
        collectCertificates(component.getAccessor().invoke(value), certificates);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listAnswerTypes")
  void answerListsEveryCertificateThatItHolds(Class<?> type) throws ReflectiveOperationException {
    for (int seed = 0; seed < 20; seed++) {
      Answer answer = (Answer) new RandomValues(seed).createValue(type);
      List<Object> certificates = new ArrayList<>();
      collectCertificates(answer, certificates);
      assertThat(answer.listHeaders().stream().<Object>map(HeaderProof::certificate))
          .containsExactlyInAnyOrderElementsOf(certificates);
    }
  }
}
