import type {
  Block,
  FeedState,
  GrantTerms,
  Header,
  OperatorEarnings,
  Request,
  RequestPayment,
  Result,
  StatementDocument,
  Summary,
  WalletEntry,
  WalletState,
} from "./api/types.js";

/** Times are from one monotonic clock: just before the first send, and just after verification. */
export interface Interval {
  startMs: number;
  endMs: number;
}

export interface SavedResult {
  result: Result;
  /** The heights of the header that holds the result. */
  height: number;
  chainHeight: number;
  /** The Unix time of that header. */
  timeMs: number;
  endMs: number;
  /** Operators that have stored that header's update: its signers, and any that has sent it. */
  holders: number[];
}

export interface RequestRecord {
  request: Request;
  startMs: number;
  /** When the final status was verified. */
  endMs?: number;
  /** The submissions that were answered with `overloaded`, in order. */
  overloadRefusals: { node: number; timeMs: number }[];
  /** One item per answered send: the first, duplicates, conflicting content and status queries. */
  outcomes: SavedResult[];
  /** The credit or refusal of a debit. */
  settlement?: SavedResult;
  status: "unknown" | "completed" | "rejected" | "refunded" | "expired";
  /** Why the status is still `unknown`. */
  failure?: string;
}

/** A grant or hold that its ledger has created. Times are the ledger's. */
export interface GrantRecord {
  wallet: string;
  id: string;
  terms: GrantTerms;
  createdMs: number;
  /** Of its release or revocation. */
  endedMs?: number;
}

export interface ReadRecord extends Interval {
  address: string;
  state: WalletState;
  height: number;
  chainHeight: number;
}

/** A ledger's certified total, less the wallets of the checker and of the ledger's operators. */
export interface LedgerRemainder {
  ledger: number;
  otherBalances: bigint;
  operatorBalances: bigint;
}

/** A time, by the chain's clock, in which operators on different sides could not connect. */
export interface Partition {
  start_ms: number;
  end_ms: number;
  sides: number[][];
}

/** One private call that was sent without a valid credential. */
export interface AccessAttempt {
  node: number;
  call: string;
  credential: string;
  /** The problem's code, or undefined if the node served the call. */
  refusal: string | undefined;
}

/** The chain heights between which a fault kept an operator away for `silence_blocks` or more. */
export interface LongAbsence {
  operator: number;
  startHeight: number;
  endHeight: number;
}

/** A member's signed statement that `ids` have no result up to its header at `chainHeight`. */
export interface AbsenceRecord {
  node: number;
  address: string;
  chainHeight: number;
  ids: string[];
}

/** An admission refusal with the code `destination_unavailable`. */
export interface DeferredSubmission {
  node: number;
  request: Request;
  timeMs: number;
}

/** A fault whose cost the pages bound. No other fault overlaps an `overload` or a `one_way`. */
export interface BoundedFault extends Interval {
  kind: "overload" | "one_way" | "silence";
  ledger: number;
}

export interface StatementRecord {
  address: string;
  fromMs: number;
  toMs: number | undefined;
  /** The wallet's highest sequence that was verified before the command started. */
  knownSequence: number;
  document: StatementDocument;
}

export interface EarningsRecord {
  header: Header;
  operators: OperatorEarnings[];
}

/** Everything that the clients sent and verified. The checks read nothing else. */
export class RunRecord {
  blockIntervalMs = 0;
  /** The Unix time at which the monotonic clock was 0. */
  timeOriginMs = performance.timeOrigin;
  /** The amount that the chain deposited into each of the checker's wallets, by address. */
  deposits = new Map<string, bigint>();
  requests: RequestRecord[] = [];
  grants: GrantRecord[] = [];
  /** The ids of each split's rows, which are among the requests. */
  splits: string[][] = [];
  /** The id of each row's split, by the row's id. */
  splitIds = new Map<string, string>();
  /** The id of the payment that a merchant refunds, by the refund's id. */
  refundedPayments = new Map<string, string>();
  reads: ReadRecord[] = [];
  /** The id of the request that added the feed's view key, by address. */
  viewKeyRequests = new Map<string, string>();
  /** The entries that the feed's follower got, by ledger, in order of arrival. */
  feeds = new Map<number, WalletEntry[]>();
  /** The ledgers whose feed was read to its head after the final histories. */
  completeFeeds = new Set<number>();
  /** The new entries of every valid page, from any node and any cursor. */
  feedPages: { ledger: number; cursor: number; entryHashes: string[] }[] = [];
  feedHeads: (Interval & { ledger: number; state: FeedState })[] = [];
  statements: StatementRecord[] = [];
  earnings: EarningsRecord[] = [];
  /** By ledger, while no debit awaits its acknowledgement. */
  initialEarnings: EarningsRecord[] = [];
  finalEarnings: EarningsRecord[] = [];
  /** The final histories of the operators' wallets, by ledger and operator. */
  operatorHistories = new Map<number, Map<number, WalletEntry[]>>();
  /** Every certified header that any answer carried, by hash. */
  headers = new Map<string, Header>();
  /** Block `n` is at index `n - 1`. */
  blocks: Block[] = [];
  summaries: Summary[] = [];
  /** The entries that event streams delivered, by address, in order of arrival. */
  streams = new Map<string, WalletEntry[]>();
  invalidAnswers: { node: number; detail: string }[] = [];
  byzantineOperators = new Set<number>();
  resigningOperators = new Set<number>();
  longAbsences: LongAbsence[] = [];
  /** The operators that accused falsely together, and the chain heights between which they did. */
  falseAccusations: { operators: number[]; startHeight: number; endHeight: number }[] = [];
  accessAttempts: AccessAttempt[] = [];
  /** The leaf hashes of the withdrawals that the chain paid before the checker sent any proof. */
  paidLeaves = new Set<string>();
  /** The proofs with which merchants saw their payment requests paid. */
  requestPayments: RequestPayment[] = [];
  absences: AbsenceRecord[] = [];
  deferredSubmissions: DeferredSubmission[] = [];
  boundedFaults: BoundedFault[] = [];
  /** When each round's faults had ended. No fault starts until every ledger has recovered. */
  faultEndTimesMs: number[] = [];
  /** One operator index per damaged disk, and per `store_corrupt` event in a log. */
  damagedStores: number[] = [];
  discardedStores: number[] = [];
  /** Declared by whoever injects faults from outside. */
  partitions: Partition[] = [];
  /** Timeouts, unexpected exits and other failures of the run itself. */
  failures: string[] = [];
  initialRemainders: LedgerRemainder[] = [];
  finalRemainders: LedgerRemainder[] = [];
  finalHistories = new Map<string, WalletEntry[]>();
  /** The chain account that receives every withdrawal, and its final balance. */
  payoutAccount = "";
  payoutBalance: bigint | undefined;
}
