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

export type Action =
  | { kind: "transfer"; recipient: string; amount: string; max_fee: string; memo: string }
  | { kind: "withdraw"; account: string; amount: string };

export interface Request {
  wallet: string;
  id: string;
  expiry: string;
  action: Action;
}

export interface WalletEntry {
  wallet: string;
  sequence: string;
  previous: string;
  chain_height: string;
  type: string;
  amount: string;
  fee: string;
  balance: string;
  id: string;
  counterparty?: string;
  channel_sequence: string;
  memo: string;
}

export type Result =
  | ({ kind: "wallet_entry" } & WalletEntry)
  | { kind: "rejection"; request: Request; reason: string }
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

export type Answer = Outcome | WalletPage | { kind: "problem"; code: string; detail: string };

export type Call =
  | { kind: "submit"; request: { request: Request; signature: string } }
  | { kind: "get_outcome"; wallet: string; id: string }
  | { kind: "get_credit"; source: number; channel_sequence: string }
  | { kind: "read"; wallet: string; nonce: string; after: string; limit: number };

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
}

export interface EpochRecord {
  ledger: number;
  epoch: number;
  operator: number;
  operator_key: string;
  members: { operator: number; key: string }[];
  state: string;
  end?: { height: string; hash: string };
}

export interface Block {
  height: string;
  parent: string;
  timestamp_ms: string;
  operators: OperatorRecord[];
  ledgers: LedgerRecord[];
  epochs: EpochRecord[];
  outcomes: { verdict: string }[];
  stake_events: { ledger: number; operator: number; kind: string; amount: string }[];
  pool_balance: string;
}

export interface Summary {
  chain_height: string;
  total_supply: string;
  account_balances: string;
  stake_balances: string;
}
