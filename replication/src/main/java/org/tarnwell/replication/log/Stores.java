package org.tarnwell.replication.log;

import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.replication.host.Store;

/** Reads from a node's live store and from those that it has replaced. */
public final class Stores {
  private Stores() {}

  /**
   * Returns the non-null results of read for each store, the live one first. It reads lazily, and
   * the stores are valid only in this event.
   */
  public static <T> Stream<T> readStores(Store live, Function<Store, @Nullable T> read) {
    return Stream.concat(
        Stream.ofNullable(read.apply(live.getTolerantView())), readReplacedStores(live, read));
  }

  /** As {@link #readStores}, without the live store. */
  public static <T> Stream<T> readReplacedStores(Store live, Function<Store, @Nullable T> read) {
    return live.listQuarantinedStores().stream()
        .flatMap(store -> Stream.ofNullable(readStore(store, read)));
  }

  private static <T> @Nullable T readStore(Store store, Function<Store, @Nullable T> read) {
    try {
      return read.apply(store);
    } catch (MalformedException _) {
      // A row that cannot be decoded serves nothing, and must not stop the node.
      return null;
    }
  }
}
