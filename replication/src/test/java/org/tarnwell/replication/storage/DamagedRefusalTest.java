package org.tarnwell.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.log.RefusedPayments;

final class DamagedRefusalTest {
  private static final long HEIGHT = 7;

  private final MemoryStore memory = new MemoryStore();
  private boolean isDamaged;

  /** Once damaged, it aborts every guarded read, and any other read stops the node. */
  @SuppressWarnings("unchecked")
  private final Store store =
      (Store)
          Proxy.newProxyInstance(
              Store.class.getClassLoader(),
              new Class<?>[] {Store.class},
              (_, method, arguments) -> {
                if (!isDamaged) {
                  return method.invoke(memory, arguments);
                }
                assertThat(method.getName()).isEqualTo("readUnlessDamaged");
                return ((Function<byte[], ?>) arguments[1]).apply(Table.BODY.createKey(0, HEIGHT));
              });

  @Test
  void refusalInADamagedUpdateIsUnavailableAndQueuedForRepair() {
    LedgerLog log = new LedgerLog(store, 0);
    Header header =
        new Header(
            0,
            1,
            HEIGHT,
            Hash.ZERO,
            0,
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            new Totals(0, 0, 0, 0, 0, 0, 0),
            0);
    log.skipTo(header);
    DamagedUpdates damaged = new DamagedUpdates(store, log, 0);
    isDamaged = true;

    assertThat(
            new RefusedPayments()
                .findCredential(log, damaged, header, new Result.Refusal(1, 1, Reason.values()[0])))
        .isNull();
    assertThat(damaged.pollHeight()).isEqualTo(HEIGHT);
  }
}
