package org.tarnwell.cli.common;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.Load;
import picocli.CommandLine.Option;

/** The options that define a network's capacity classes. */
public final class CapacityPolicyOptions {
  @Option(
      names = "--capacity-classes",
      split = ",",
      paramLabel = "RATE:COUNT",
      description =
          "For each class from 0 up, the entries per second and the stored entries that a node carries on all its ledgers. A transfer makes two entries.")
  private List<String> classes = List.of();

  @Option(
      names = "--min-pool-size",
      paramLabel = "N",
      description =
          "The least number of operators among which a seat is drawn. In a smaller pool, fewer dishonest operators capture a quorum. Initial value: "
              + CapacityPolicy.DEFAULT_MIN_POOL_SIZE
              + ".")
  private @Nullable Integer minPoolSize;

  @Option(
      names = "--load-window-blocks",
      paramLabel = "N",
      description =
          "The blocks over which a ledger's rate is averaged. Initial value: "
              + CapacityPolicy.DEFAULT_WINDOW_BLOCKS
              + ".")
  private @Nullable Integer windowBlocks;

  public boolean hasAnyValue() {
    return !classes.isEmpty() || minPoolSize != null || windowBlocks != null;
  }

  /** An omitted option keeps its value in current. Throws {@link UsageException}. */
  public CapacityPolicy createPolicy(@Nullable CapacityPolicy current) {
    if (classes.isEmpty() && current == null) {
      throw new UsageException("--capacity-classes is required: the network has no classes");
    }
    try {
      List<Load> capacities = classes.stream().map(CapacityPolicyOptions::parseClass).toList();
      CapacityPolicy base =
          current != null
              ? current
              : new CapacityPolicy(
                  capacities,
                  CapacityPolicy.DEFAULT_MIN_POOL_SIZE,
                  CapacityPolicy.DEFAULT_WINDOW_BLOCKS);
      CapacityPolicy policy =
          new CapacityPolicy(
              capacities.isEmpty() ? base.classes() : capacities,
              Objects.requireNonNullElse(minPoolSize, base.minPoolSize()),
              Objects.requireNonNullElse(windowBlocks, base.windowBlocks()));
      policy.checkValues();
      return policy;
    } catch (IllegalArgumentException invalid) {
      throw new UsageException(String.valueOf(invalid.getMessage()), invalid);
    }
  }

  private static Load parseClass(String text) {
    String[] parts = text.strip().split(":", -1);
    if (!text.strip().matches("[0-9]{1,18}:[0-9]{1,18}")) {
      throw new IllegalArgumentException(
          "--capacity-classes has '" + text + "'; expected RATE:COUNT, such as 4000:100000000");
    }
    return new Load(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
  }
}
