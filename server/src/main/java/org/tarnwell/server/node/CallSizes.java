package org.tarnwell.server.node;

import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;

/**
 * Estimates the heap of a pending call, without encoding it. CallSizesTest fails if a call gets a
 * component of variable size that is missing here.
 */
final class CallSizes {
  /** The heap that one unit of the capacity for pending calls stands for. */
  static final int UNIT_BYTES = 2048;

  /** A transfer with a full memo and the longest batch path, and the callbacks of its wait. */
  private static final int BASE_BYTES = 1792;

  /** A memo with one character outside Latin-1 takes two bytes for each. */
  private static final int ROW_BYTES = 160 + 2 * Limits.MAX_MEMO_BYTES;

  private static final int ID_BYTES = 32;

  private static final int MAX_SHORT_READ_ENTRIES = 32;

  private CallSizes() {}

  /**
   * A call takes unitsPerCall, unless its size needs more. Those that come with every transfer take
   * one, because their number grows with the node's capacity.
   */
  static int countUnits(LedgerCall call, int unitsPerCall) {
    boolean isPerTransfer =
        switch (call.call()) {
          case Call.Submit _, Call.GetCredit _ -> !call.escalate();
          case Call.Read read -> !call.escalate() && read.limit() <= MAX_SHORT_READ_ENTRIES;
          default -> false;
        };
    int variableBytes =
        switch (call.call()) {
          case Call.Submit submit -> submit.request().request().listRows().size() * ROW_BYTES;
          case Call.GetAbsence absence -> absence.ids().size() * ID_BYTES;
          default -> 0;
        };
    return Math.max(
        isPerTransfer ? 1 : unitsPerCall, Math.ceilDiv(BASE_BYTES + variableBytes, UNIT_BYTES));
  }
}
