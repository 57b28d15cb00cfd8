import type { WalletEntry } from "../api/types.js";
import type { RequestRecord } from "../record.js";

/** What became of one node's disk. */
export interface DiskFault {
  node: number;
  /** Whether the node starts on an empty or restored store. */
  isReplaced: boolean;
  /** When the backup that it restores was started. */
  backupMs: number | undefined;
  /** Whether its previous store survives, as a replaced one if `isReplaced`. */
  keepsStore: boolean;
  /** Whether it stays down until the administrator starts it. */
  isAbsent: boolean;
}

/** An applied declaration that said that `ledger` can lose completed payments. */
export interface LossWarning {
  ledger: number;
  absentNodes: number[];
  namesFork: boolean;
}

/** What the clients and the administrator saw in a run with `--runbook`. */
export interface RecoveryRecord {
  payments: RequestRecord[];
  /** The repeats, after the repair, of the completed payments that have entries. */
  repeats: RequestRecord[];
  diskFaults: DiskFault[];
  warnings: LossWarning[];
  depositedAmount: bigint;
  /** Empty unless every history was read. */
  finalEntries: WalletEntry[];
  failures: string[];
}
