package org.tarnwell.cli.audit;

import org.jspecify.annotations.Nullable;

/** Ends the part of an audit that a finding makes pointless. */
final class FindingException extends RuntimeException {
  private final transient AuditReport.Finding finding;

  FindingException(AuditReport.Check check, @Nullable Integer ledger, long height, String detail) {
    super(detail);
    finding = new AuditReport.Finding(check, ledger, height, detail);
  }

  AuditReport.Finding getFinding() {
    return finding;
  }
}
