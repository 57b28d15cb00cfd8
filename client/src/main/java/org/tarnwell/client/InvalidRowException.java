package org.tarnwell.client;

import org.tarnwell.protocol.api.ProblemCode;

/** A row of a batch cannot be paid, so this call sent none. */
public final class InvalidRowException extends ClientException {
  private final int rowIndex;
  private final String reason;

  InvalidRowException(int rowIndex, ProblemCode code, String reason) {
    super(code, "row at index=" + rowIndex + ": " + reason);
    this.rowIndex = rowIndex;
    this.reason = Texts.escapeControls(reason);
  }

  /** Returns the row's index, from 0. */
  public int getRowIndex() {
    return rowIndex;
  }

  /** Returns the message without the index. */
  public String getReason() {
    return reason;
  }
}
