// The JSON forms of docs/schema.md, with only the fields that the checker reads.

export interface NetworkDescriptor {
  network_id: string;
  chain_key: string;
  chain_url: string;
  block_interval_ms: number;
}

export interface Header {
  ledger: number;
  epoch: number;
  height: string;
  parent: string;
  chain_height: string;
  time_millis: string;
  results_root: string;
  state_root: string;
  reads_root: string;
  totals: { balances: string; pending_outbound: string; reserves: string; net_position: string };
}

export interface HeaderProof {
  ancestors: Header[];
  certificate: { header: Header; signatures: { signer: number; signature: string }[] };
}

export interface MerklePath {
  index: number;
  siblings: string[];
}

export interface Transfer {
  kind: "transfer";
  recipient: string;
  amount: string;
  max_fee: string;
  memo: string;
  /** Present if the transfer pays a payment request. `expires` is in Unix seconds. */
  terms?: { expires: string; nonce: string };
}

export type Action = Transfer | { kind: "withdraw"; account: string; amount: string };

export interface GrantTerms {
  key: string;
  limit: string;
  period_seconds: string;
  max_amount: string;
  payee: string;
  lifetime_seconds: string;
  is_hold: boolean;
}

/** The actions whose outcome is no entry of a history. */
export type ControlAction =
  | { kind: "create_grant"; terms: GrantTerms; max_fee: string }
  | { kind: "end_grant"; grant_id: string }
  | {
      kind: "multi_transfer";
      rows: { id: string; recipient: string; amount: string; memo: string }[];
      max_fee: string;
      nonce: string;
      is_atomic: boolean;
    };

export interface GrantUse {
  grant_id: string;
  is_final: boolean;
}

export interface Request<T = Action> {
  wallet: string;
  id: string;
  expiry: string;
  action: T;
  grant?: GrantUse;
}

export interface SignedRequest {
  request: Request<Action | ControlAction | { kind: "add_view_key"; key: string }>;
  signature: string;
  signer?: string;
}

/** The fields that an entry shares with its redacted form. */
export interface Posting {
  wallet: string;
  chain_height: string;
  time_millis?: string;
  type: string;
  amount: string;
  fee: string;
  id: string;
  counterparty?: string;
  channel_sequence: string;
  memo: string;
}

export interface WalletEntry extends Posting {
  sequence: string;
  previous: string;
  balance: string;
  salt?: string;
}

export interface RequestPayment {
  kind: "request_payment";
  wallet: string;
  request_id: string;
  payer: string;
  payment_id: string;
}

export type Result =
  | RequestPayment
  | ({ kind: "wallet_entry" } & WalletEntry)
  | ({ kind: "redacted_entry" } & Posting)
  | { kind: "rejection"; request: Request; reason: string }
  | { kind: "grant_outcome" | "row_outcomes"; request: Request<ControlAction> }
  | { kind: "feed_segment"; state: FeedState }
  | { kind: "refusal"; source: number; channel_sequence: string; reason: string };

export interface ResultProof {
  result: Result;
  path: MerklePath;
  header: HeaderProof;
}

export interface WalletState {
  key: string;
  balance: string;
  sequence: string;
  head: string;
}

export interface WalletPage {
  kind: "wallet_page";
  state: WalletState;
  state_path: MerklePath;
  header: HeaderProof;
  nonce_path?: MerklePath;
  entries: WalletEntry[];
  anchor?: ResultProof;
}

export interface Outcome {
  kind: "outcome";
  proof: ResultProof;
  credit?: ResultProof;
}

export interface Problem {
  kind: "problem";
  code: string;
  detail: string;
  operator_url?: string;
}

export interface SignedAbsence {
  kind: "signed_statement";
  statement: { kind: "absence"; wallet: string; chain_height: string; ids: string[] };
  signature: { signer: number; signature: string };
}

export interface FeedState {
  key: string;
  sequence: string;
  head: string;
}

export interface FeedHead {
  kind: "feed_head";
  state: FeedState;
  state_path: MerklePath;
  header: HeaderProof;
  nonce_path: MerklePath;
}

export interface FeedItem {
  kind: "disclosed" | "withheld";
  entry?: WalletEntry;
}

export interface FeedPage {
  kind: "feed_page";
  previous: string;
  items: FeedItem[];
  anchor: ResultProof;
}

export interface OperatorEarnings {
  operator: number;
  amount: string;
}

export interface ProvenTotals {
  kind: "proven_totals";
  certificate: HeaderProof["certificate"];
  running?: { totals: { earnings: OperatorEarnings[] }; path: MerklePath };
}

export interface StatementRow {
  entry: Pick<
    WalletEntry,
    "type" | "amount" | "fee" | "balance" | "id" | "memo" | "counterparty"
  > & {
    sequence: number;
    time: string;
  };
  request?: string;
  batch?: string;
  refunded_payment?: string;
}

/** The output of `wallet statement --json`, from docs/cli.md. */
export interface StatementDocument {
  ledger_time: string;
  opening_balance: string;
  closing_balance: string;
  rows: StatementRow[];
  has_more: boolean;
}

export type Answer =
  | Outcome
  | WalletPage
  | FeedHead
  | FeedPage
  | ProvenTotals
  | Problem
  | SignedAbsence
  | { kind: "update_page" };

export type Credential =
  | { kind: "reader"; key: string; node: number; expiry: string; signature: string }
  | { kind: "payment"; token: string };

export interface LedgerCall {
  ledger: number;
  escalate: boolean;
  call: Call;
  credential?: Credential | undefined;
}

export type Call =
  | { kind: "submit"; request: SignedRequest }
  | { kind: "get_outcome"; wallet: string; id: string }
  | { kind: "get_credit"; source: number; channel_sequence: string }
  | { kind: "read"; wallet: string; nonce: string; after: string; limit: number }
  | { kind: "watch"; wallet: string; after: string }
  | { kind: "get_feed_head"; key: string; nonce: string }
  | { kind: "get_feed_page"; key: string; after: string; waits: boolean }
  | { kind: "get_totals" }
  | { kind: "get_updates"; from_height: string }
  | { kind: "get_absence"; wallet: string; ids: string[] }
  | { kind: "get_incoming"; wallet: string; id: string; type: string };

export interface OperatorRecord {
  id: number;
  key: string;
  api_url: string;
  convicted: boolean;
  staked_ledger_count: number;
}

export interface LedgerRecord {
  id: number;
  fee: string;
  current_epoch: number;
  pending_epoch: number;
  vault: { balance: string };
  takeover?: { reporters: number[] };
  vacancy?: { cause: string; epoch: number; vacated_at: string };
}

export interface EpochRecord {
  ledger: number;
  epoch: number;
  operator: number;
  operator_key: string;
  operator_account?: string;
  members: { operator: number; key: string }[];
  state: string;
  end?: { height: string; hash: string };
}

export type Transaction =
  | { kind: "submit_order"; order: { account: string; instruction: { amount?: string } } }
  | { kind: "withdrawal"; proof: ResultProof }
  | { kind: "approve_payout"; ledger: number; entry: Result }
  | { kind: "other" };

export interface LedgerHealth {
  ledger: number;
  health: string;
  view: number;
}

export interface Block {
  height: string;
  parent: string;
  timestamp_ms: string;
  transactions: Transaction[];
  operators: OperatorRecord[];
  ledgers: LedgerRecord[];
  epochs: EpochRecord[];
  outcomes: { base: { ledger: number }; verdict: string }[];
  stake_events: { ledger: number; operator: number; kind: string; amount: string }[];
  pool_balance: string;
}

export interface Summary {
  chain_height: string;
  total_supply: string;
  block_capacity: number;
  stake_amount: string;
  account_balances: string;
  stake_balances: string;
  burned?: string;
}
