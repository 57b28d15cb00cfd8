package org.tarnwell.lab.fault;

import java.util.List;
import org.tarnwell.lab.workload.Fault;

/** A fault and its targets: operator indexes, or {@link #CHAIN}. */
public record ResolvedFault(Fault fault, List<Integer> targets) {
  /** The process index of the chain. */
  public static final int CHAIN = -1;

  public static String describeProcess(int process) {
    return process == CHAIN ? "chain" : "operator " + process;
  }
}
