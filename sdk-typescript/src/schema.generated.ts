// Generated from docs/schema.md by "npm run generate". Do not edit.

export type Answer =
  | ({ kind: "outcome" } & Answer_Outcome)
  | ({ kind: "wallet_page" } & Answer_WalletPage)
  | ({ kind: "update_page" } & Answer_UpdatePage)
  | ({ kind: "head" } & Answer_Head)
  | ({ kind: "problem" } & Answer_Problem)
  | ({ kind: "signed_statement" } & Answer_SignedStatement)
  | ({ kind: "proven_totals" } & Answer_ProvenTotals)
  | ({ kind: "grants_page" } & Answer_GrantsPage)
  | ({ kind: "proven_grant" } & Answer_ProvenGrant)
  | ({ kind: "feed_head" } & Answer_FeedHead)
  | ({ kind: "feed_page" } & Answer_FeedPage);
export interface Answer_FeedHead {
  state: FeedState;
  statePath: MerklePath;
  header: HeaderProof;
  noncePath: MerklePath;
}
export interface Answer_FeedPage {
  previous: string;
  items: FeedItem[];
  anchor: ResultProof;
}
export interface Answer_GrantsPage {
  page: Answer_WalletPage;
  grants: Grant[];
  grantsPath: MerklePath;
}
export interface Answer_Head {
  certificate: QuorumProof_Certificate;
}
export interface Answer_Outcome {
  proof: ResultProof;
  credit?: ResultProof;
}
export interface Answer_Problem {
  code: ProblemCode;
  detail: string;
  operatorUrl?: string;
}
export interface Answer_ProvenGrant {
  grant: Grant;
  grantPath: MerklePath;
  grantsPath: MerklePath;
  header: HeaderProof;
  noncePath: MerklePath;
}
export interface Answer_ProvenTotals {
  certificate: QuorumProof_Certificate;
  running?: RunningTotals_Proof;
}
export interface Answer_SignedStatement {
  statement: Statement;
  signature: NodeSignature;
}
export interface Answer_UpdatePage {
  updates: Update[];
}
export interface Answer_WalletPage {
  state: WalletState;
  statePath: MerklePath;
  header: HeaderProof;
  noncePath?: MerklePath;
  entries: Result_WalletEntry[];
  anchor?: ResultProof;
}
export interface Batch {
  calls: LedgerCall[];
}
export interface Batch_Item {
  index: number;
  answer: Answer;
}
export interface BlockPage {
  tipHeight: bigint;
  blocks: SignedBlock[];
}
export type Call =
  | ({ kind: "submit" } & Call_Submit)
  | ({ kind: "get_outcome" } & Call_GetOutcome)
  | ({ kind: "get_credit" } & Call_GetCredit)
  | ({ kind: "read" } & Call_Read)
  | ({ kind: "watch" } & Call_Watch)
  | ({ kind: "get_updates" } & Call_GetUpdates)
  | ({ kind: "get_head" } & Call_GetHead)
  | ({ kind: "get_absence" } & Call_GetAbsence)
  | ({ kind: "get_commit" } & Call_GetCommit)
  | ({ kind: "get_incoming" } & Call_GetIncoming)
  | ({ kind: "check_open" } & Call_CheckOpen)
  | ({ kind: "get_totals" } & Call_GetTotals)
  | ({ kind: "get_row_outcomes" } & Call_GetRowOutcomes)
  | ({ kind: "get_declaration" } & Call_GetDeclaration)
  | ({ kind: "get_grant" } & Call_GetGrant)
  | ({ kind: "get_key_succession" } & Call_GetKeySuccession)
  | ({ kind: "get_feed_head" } & Call_GetFeedHead)
  | ({ kind: "get_feed_page" } & Call_GetFeedPage);
export interface Call_CheckOpen {
  wallet: string;
}
export interface Call_GetAbsence {
  wallet: string;
  ids: string[];
}
export interface Call_GetCommit {
  height: bigint;
}
export interface Call_GetCredit {
  source: number;
  channelSequence: bigint;
}
export interface Call_GetDeclaration {
}
export interface Call_GetFeedHead {
  key: string;
  nonce: string;
}
export interface Call_GetFeedPage {
  key: string;
  after: bigint;
  waits: boolean;
}
export interface Call_GetGrant {
  wallet: string;
  grantId: string;
  nonce: string;
}
export interface Call_GetHead {
}
export interface Call_GetIncoming {
  wallet: string;
  id: string;
  type: EntryType;
  counterparty?: string;
}
export interface Call_GetKeySuccession {
  key: string;
}
export interface Call_GetOutcome {
  wallet: string;
  id: string;
}
export interface Call_GetRowOutcomes {
  wallet: string;
  rowId: string;
}
export interface Call_GetTotals {
}
export interface Call_GetUpdates {
  fromHeight: bigint;
}
export interface Call_Read {
  wallet: string;
  nonce?: string;
  after: bigint;
  limit: number;
  withGrants?: boolean;
}
export interface Call_Submit {
  request: SignedRequest;
}
export interface Call_Watch {
  wallet: string;
  after: bigint;
}
export interface CapacityStatus {
  chainHeight: bigint;
  policy?: CapacityPolicy;
  operators: CapacityStatus_OperatorUsage[];
  ledgers: CapacityStatus_LedgerDemand[];
}
export interface CapacityStatus_LedgerDemand {
  id: number;
  peakLoad: Load;
  requiredClass: number;
  availableClass: number;
  relocating: boolean;
  operator: number;
  undersizedParticipants: number[];
}
export interface CapacityStatus_OperatorUsage {
  id: number;
  key: string;
  capacityClass: number;
  eligible: boolean;
  load: Load;
}
export type ChainFact =
  | ({ kind: "summary" } & ChainFact_Summary)
  | ({ kind: "route" } & ChainFact_Route)
  | ({ kind: "epoch" } & ChainFact_Epoch)
  | ({ kind: "account" } & ChainFact_Account)
  | ({ kind: "payout" } & ChainFact_Payout)
  | ({ kind: "order_status" } & ChainFact_OrderStatus)
  | ({ kind: "payout_status" } & ChainFact_PayoutStatus);
export interface ChainFact_Account {
  chainHeight: bigint;
  key: string;
  balance: bigint;
  nonce: bigint;
  operator?: OperatorRecord;
  stakes?: StakeRecord[];
}
export interface ChainFact_Epoch {
  chainHeight: bigint;
  epoch: EpochRecord;
}
export interface ChainFact_OrderStatus {
  chainHeight: bigint;
  account: string;
  id: string;
  appliedAt: bigint;
  instruction?: AccountOrder_Instruction;
}
export interface ChainFact_Payout {
  chainHeight: bigint;
  ledger: number;
  entryHash: string;
  paid: boolean;
}
export interface ChainFact_PayoutStatus {
  chainHeight: bigint;
  ledger: number;
  entryHash: string;
  paid: boolean;
  slotFee: bigint;
}
export interface ChainFact_Route {
  chainHeight: bigint;
  ledger: LedgerRecord;
  epochs: EpochRecord[];
  operators: OperatorRecord[];
}
export interface ChainFact_Summary {
  chainHeight: bigint;
  blockCapacity: number;
  stakeAmount: bigint;
  ledgerCount: number;
  operatorCount: number;
  mempoolSize: number;
  poolBalance: bigint;
  totalSupply: bigint;
  accountBalances: bigint;
  stakeBalances: bigint;
  burned?: bigint;
  parameters?: NetworkParameters;
}
export type Credential =
  | ({ kind: "reader" } & Credential_Reader)
  | ({ kind: "payment" } & Credential_Payment);
export interface Credential_Payment {
  token: string;
}
export interface Credential_Reader {
  key: string;
  node: number;
  expiry: bigint;
  signature: string;
  grantId?: string;
  replacedKey?: string;
}
export type FeedItem =
  | ({ kind: "disclosed" } & FeedItem_Disclosed)
  | ({ kind: "withheld" } & FeedItem_Withheld);
export interface FeedItem_Disclosed {
  entry: Result_WalletEntry;
}
export interface FeedItem_Withheld {
  wallet: string;
  sequence: bigint;
  entryHash: string;
}
export type Health = "serving" | "degraded" | "stalled";
export interface HeldUpdate {
  operator: number;
  header?: Header;
  proof?: HeaderProof;
  head: UpdateId;
  storedHeight: bigint;
  offer: Offer;
  selection?: SelectionStatus;
}
export interface LedgerCall {
  ledger: number;
  escalate: boolean;
  call: Call;
  credential?: Credential;
}
export interface NodeHealth {
  operator: number;
  chainHeight: bigint;
  ledgers: NodeHealth_LedgerHealth[];
  problems: string[];
  witnessWaits?: NodeHealth_WitnessWait[];
}
export interface NodeHealth_LedgerHealth {
  ledger: number;
  epoch: number;
  health: Health;
  leader: number;
  view: number;
  votingMemberCount: number;
  headroom: bigint;
}
export interface NodeHealth_WitnessWait {
  ledger: number;
  epoch: number;
  witnesses: number[];
}
export interface Offer {
  proofs: QuorumProof[];
  links: UpdateLink[];
  confirmedUpdates: string[];
}
export interface PaymentToken {
  id: string;
  sender: string;
  recipient: string;
  amount: bigint;
  memo: string;
}
export type ProblemCode = "malformed" | "too_large" | "bad_signature" | "expired" | "expiry_too_far" | "not_found" | "not_operator" | "unavailable" | "destination_unavailable" | "overloaded" | "timeout" | "conflict" | "unauthorized" | "invalid_transaction" | "rationed";
export interface ReadGrant {
  ledger: number;
  node: number;
  expiry: bigint;
}
export interface SelectionStatus {
  selection?: SignedSelection;
  provenHeight: bigint;
  headers: Header[];
  withdrawals: UnprovenWithdrawal[];
  rejectedLinks: UpdateLink[];
  awaitedNodes: number[];
  hasFork: boolean;
}
export interface SignedFact {
  fact: ChainFact;
  signature: string;
}
export type Statement =
  | ({ kind: "absence" } & Statement_Absence)
  | ({ kind: "commit" } & Statement_Commit)
  | ({ kind: "declaration" } & Statement_Declaration);
export interface Statement_Absence {
  wallet: string;
  chainHeight: bigint;
  ids: string[];
  heldLedgers?: number[];
}
export interface Statement_Commit {
  update: UpdateId;
}
export interface Statement_Declaration {
  ledger: number;
  chainHeight: bigint;
  hasDeclaredBase: boolean;
}
export interface UnprovenWithdrawal {
  height: bigint;
  wallet: string;
  id: string;
}
export interface UpdateLink {
  update: UpdateId;
  parent: string;
}
export interface AccountOrder {
  account: string;
  nonce: bigint;
  instruction: AccountOrder_Instruction;
}
export interface AccountOrder_AddLiquidity {
  ledger: number;
  amount: bigint;
}
export interface AccountOrder_Deposit {
  wallet: string;
  amount: bigint;
}
export type AccountOrder_Instruction =
  | ({ kind: "pay" } & AccountOrder_Pay)
  | ({ kind: "deposit" } & AccountOrder_Deposit)
  | ({ kind: "add_liquidity" } & AccountOrder_AddLiquidity)
  | ({ kind: "register_operator" } & AccountOrder_RegisterOperator)
  | ({ kind: "open_ledger" } & AccountOrder_OpenLedger)
  | ({ kind: "register_node" } & AccountOrder_RegisterNode)
  | ({ kind: "set_fee" } & AccountOrder_SetFee);
export interface AccountOrder_OpenLedger {
  fee: bigint;
  minimumHeadroom: bigint;
  quorumSize: number;
  liquidity: bigint;
}
export interface AccountOrder_Pay {
  recipient: string;
  amount: bigint;
}
export interface AccountOrder_RegisterNode {
  nodeKey: string;
  consent: string;
  peerAddress: string;
  apiUrl: string;
}
export interface AccountOrder_RegisterOperator {
  peerAddress: string;
  apiUrl: string;
}
export interface AccountOrder_SetFee {
  ledger: number;
  fee: bigint;
}
export interface Accusation {
  ledger: number;
  epoch: number;
  accuser: number;
  accused: number;
  kind: Accusation_Kind;
  expiry: bigint;
}
export type Accusation_Kind = "silence" | "censorship" | "stall" | "absence" | "missing_votes";
export interface BaseDeclaration {
  lostBase: UpdateId;
  base: UpdateId;
  withdrawals: Result[];
  withdrawn: bigint;
  chainHeight: bigint;
}
export interface Block {
  height: bigint;
  parent: string;
  timestampMs: bigint;
  transactions: Transaction[];
  operators: OperatorRecord[];
  ledgers: LedgerRecord[];
  epochs: EpochRecord[];
  outcomes: TakeoverOutcome[];
  vaultEvents: VaultEvent[];
  stakeEvents: StakeEvent[];
  poolBalance: bigint;
  deferredLedgers: number[];
  parameters?: NetworkParameters;
  version?: number;
  witnessSets?: WitnessSet[];
  lostMembers?: LostMembers[];
  capacity?: CapacityRecords;
}
export interface BlockExtract {
  blockHash: string;
  version: number;
  vaultEvents: VaultEvent[];
  paidEntries: string[];
}
export interface CapacityChange {
  revision: bigint;
  settings: CapacitySettings;
}
export interface CapacityPolicy {
  classes: Load[];
  minPoolSize: number;
  windowBlocks: number;
}
export interface CapacityRecords {
  policy?: CapacityPolicy;
  operators: OperatorClass[];
  ledgers: LedgerCapacity[];
}
export interface CapacitySettings {
  policy?: CapacityPolicy;
  operators: OperatorClass[];
  ledgers: LedgerLoad[];
}
export interface Checkpoint {
  fromHeight: bigint;
  lastBlock: SignedBlock;
  operators: OperatorRecord[];
  ledgers: LedgerRecord[];
  epochs: EpochRecord[];
  witnessSets: WitnessSet[];
  lostMembers: LostMembers[];
  declaredBases: DeclaredBase[];
  resignedOperators: number[];
  parameters?: NetworkParameters;
  capacity?: CapacityRecords;
}
export interface Configuration {
  ledger: number;
  previousEpoch: number;
  epoch: number;
  operator: number;
  members: SignedAcceptance[];
  base?: UpdateId;
}
export interface DeclaredBase {
  ledger: number;
  height: bigint;
}
export interface EndorsedBase {
  endorsement: Endorsement;
  signatures: NodeSignature[];
}
export interface EndorsedConfiguration {
  configuration: Configuration;
  endorsements: NodeSignature[];
  operatorSignature?: string;
}
export interface Endorsement {
  ledger: number;
  epoch: number;
  base: UpdateId;
  handoverEpoch: number;
}
export interface EpochRecord {
  ledger: number;
  epoch: number;
  operator: number;
  operatorKey: string;
  members: Seat[];
  state: EpochRecord_State;
  registeredAt: bigint;
  stoppedAt: bigint;
  drawSeed: string;
  start?: UpdateId;
  end?: UpdateId;
  operatorAccount?: string;
  endedAt?: bigint;
}
export type EpochRecord_State = "forming" | "registered" | "active" | "frozen" | "ended" | "cancelled";
export interface EpochRequest {
  ledger: number;
  epoch: number;
  signer: number;
  kind: EpochRequest_Kind;
}
export type EpochRequest_Kind = "resign" | "renew";
export interface ExtractPage {
  ledger: number;
  fromHeight: bigint;
  extracts: BlockExtract[];
}
export interface FeeChange {
  announcedAt: bigint;
  effectiveAt: bigint;
  fee: bigint;
}
export interface FeeSchedule {
  openingFee: bigint;
  changes: FeeChange[];
}
export interface FraudVerdict {
  invalidUpdate: UpdateId;
  isProposerOnly?: boolean;
}
export interface LedgerCapacity {
  ledger: number;
  peakLoad: Load;
  seatClass: number;
  relocating: boolean;
}
export interface LedgerHolder {
  ledger: number;
  node: number;
}
export interface LedgerLoad {
  ledger: number;
  load: Load;
}
export interface LedgerRecord {
  id: number;
  fee: bigint;
  minimumHeadroom: bigint;
  quorumSize: number;
  createdAt: bigint;
  currentEpoch: number;
  pendingEpoch: number;
  nextEpoch: number;
  stake: bigint;
  vault: Vault;
  takeover?: Takeover;
  vacancy?: Vacancy;
  removals?: Removal[];
  heldStakes?: StakeRecord[];
  feeChanges?: FeeChange[];
}
export interface LiquidityTopUp {
  ledger: number;
  epoch: number;
  amount: bigint;
  chainHeight: bigint;
}
export interface Load {
  entryRate: bigint;
  entryCount: bigint;
}
export interface LoadReport {
  ledger: number;
  epoch: number;
  member: number;
  chainHeight: bigint;
  load: Load;
}
export interface LossDeclaration {
  operators: number[];
  recoveredOperators: number[];
  ledger?: number;
  withheld: boolean;
  forced: boolean;
  chainHeight: bigint;
  ignoredNodes?: number[];
  preferredUpdates?: UpdateId[];
  otherHolders?: LedgerHolder[];
}
export interface LostMembers {
  ledger: number;
  epoch: number;
  members: number[];
  recovery?: Recovery;
}
export interface MemberPresence {
  operator: number;
  chainHeight: bigint;
}
export interface NetworkDescriptor {
  version: number;
  networkId: string;
  chainKey: string;
  chainUrl: string;
  blockIntervalMs: number;
  certificateAuthority?: string;
}
export interface NetworkParameters {
  silenceBlocks: number;
  disputeBlocks: number;
  registrationFee: bigint;
  openingFee: bigint;
  auditors: string[];
}
export interface NodeConsent {
  account: string;
}
export interface OperatorClass {
  key: string;
  capacityClass: number;
}
export interface OperatorRecord {
  id: number;
  key: string;
  peerAddress: string;
  apiUrl: string;
  convicted: boolean;
  stakedLedgerCount: number;
  seatCount: number;
  account?: string;
  absent?: boolean;
}
export interface OrderRequest {
  account: string;
  id: string;
  expiry: bigint;
  instruction: AccountOrder_Instruction;
}
export interface PayoutApproval {
  ledger: number;
  epoch: number;
  entryHash: string;
}
export interface Presence {
  ledger: number;
  epoch: number;
}
export interface Recovery {
  startedAt: bigint;
  floor: UpdateId;
  ignoredNodes: number[];
  preferredUpdates: string[];
  otherHolders: number[];
}
export interface Removal {
  member: number;
  requestedAt: bigint;
  deadline: bigint;
}
export interface RepairApproval {
  ledger: number;
  voidHead: VoidHead;
  chainHeight: bigint;
}
export interface Report {
  ledger: number;
  epoch: number;
  member: number;
  proof?: QuorumProof;
  hashes: string[];
  handover?: Header;
  verdict: Verdict;
  invalidUpdate?: UpdateId;
  notVoting: number[];
  recovered: boolean;
  secret?: string;
}
export interface RevealedSecret {
  member: number;
  secret: string;
}
export interface Seat {
  operator: number;
  key: string;
  commitment: string;
}
export interface SeatAcceptance {
  ledger: number;
  epoch: number;
  operator: number;
  commitment: string;
}
export interface SelectedBase {
  base: UpdateId;
  chainHeight: bigint;
}
export interface SignedAcceptance {
  acceptance: SeatAcceptance;
  signature: string;
}
export interface SignedAccusation {
  accusation: Accusation;
  signature: string;
}
export interface SignedBlock {
  block: Block;
  signature: string;
}
export interface SignedCheckpoint {
  checkpoint: Checkpoint;
  signature: string;
}
export interface SignedExtractPage {
  page: ExtractPage;
  signature: string;
}
export interface SignedLoadReport {
  report: LoadReport;
  signature: string;
}
export interface SignedReport {
  report: Report;
  signature: string;
}
export interface SignedSelection {
  selection: SelectedBase;
  member: number;
  signature: string;
}
export interface StakeEvent {
  ledger: number;
  epoch: number;
  operator: number;
  kind: StakeEvent_Kind;
  amount: bigint;
}
export type StakeEvent_Kind = "posted" | "seized" | "forfeited" | "awarded" | "returned";
export interface StakeRecord {
  ledger: number;
  epoch: number;
  operator: number;
  amount: bigint;
  status: StakeRecord_Status;
  deadline: bigint;
}
export type StakeRecord_Status = "seized" | "unbonding" | "redeemed" | "posted";
export interface Succession {
  ledger: number;
  epoch: number;
  operator: number;
  accepts: boolean;
}
export interface Takeover {
  frozenAt: bigint;
  reporters: number[];
  highestHeight: bigint;
  outcome?: TakeoverOutcome;
}
export interface TakeoverOutcome {
  closedAt: bigint;
  base: UpdateId;
  verdict: Verdict;
  seed: string;
  ranking: number[];
  retainedMembers: number[];
  baseSource?: TakeoverOutcome_BaseSource;
}
export type TakeoverOutcome_BaseSource = "timeout" | "endorsements" | "all_reports" | "declaration";
export type Transaction =
  | ({ kind: "order" } & Transaction_Order)
  | ({ kind: "anchor" } & Transaction_Anchor)
  | ({ kind: "withdrawal" } & Transaction_Withdrawal)
  | ({ kind: "equivocation" } & Transaction_Equivocation)
  | ({ kind: "invalid_update" } & Transaction_InvalidUpdate)
  | ({ kind: "freeze" } & Transaction_Freeze)
  | ({ kind: "add_certificate" } & Transaction_AddCertificate)
  | ({ kind: "claim" } & Transaction_Claim)
  | ({ kind: "rotation" } & Transaction_Rotation)
  | ({ kind: "accept_seat" } & Transaction_AcceptSeat)
  | ({ kind: "redeem" } & Transaction_Redeem)
  | ({ kind: "accuse" } & Transaction_Accuse)
  | ({ kind: "request_epoch" } & Transaction_RequestEpoch)
  | ({ kind: "succeed" } & Transaction_Succeed)
  | ({ kind: "accept_seats" } & Transaction_AcceptSeats)
  | ({ kind: "reveal" } & Transaction_Reveal)
  | ({ kind: "prove_presence" } & Transaction_ProvePresence)
  | ({ kind: "approve_payout" } & Transaction_ApprovePayout)
  | ({ kind: "top_up" } & Transaction_TopUp)
  | ({ kind: "submit_order" } & Transaction_SubmitOrder)
  | ({ kind: "declare_lost" } & Transaction_DeclareLost)
  | ({ kind: "declare_base" } & Transaction_DeclareBase)
  | ({ kind: "approve_repair" } & Transaction_ApproveRepair)
  | ({ kind: "set_capacity" } & Transaction_SetCapacity)
  | ({ kind: "report_load" } & Transaction_ReportLoad)
  | ({ kind: "select_base" } & Transaction_SelectBase);
export interface Transaction_AcceptSeat {
  acceptance: SignedAcceptance;
}
export interface Transaction_AcceptSeats {
  acceptances: SignedAcceptance[];
}
export interface Transaction_Accuse {
  accusations: SignedAccusation[];
}
export interface Transaction_AddCertificate {
  certificate: QuorumProof_Certificate;
}
export interface Transaction_Anchor {
  certificate: QuorumProof_Certificate;
}
export interface Transaction_ApprovePayout {
  ledger: number;
  epoch: number;
  entry: Result;
  approvals: NodeSignature[];
}
export interface Transaction_ApproveRepair {
  approval: RepairApproval;
  signature: string;
}
export interface Transaction_Claim {
  reports: SignedReport[];
  configuration: EndorsedConfiguration;
}
export interface Transaction_DeclareBase {
  declaration: BaseDeclaration;
  proof?: HeaderProof;
  signature: string;
  selections?: SignedSelection[];
}
export interface Transaction_DeclareLost {
  declaration: LossDeclaration;
  signature: string;
}
export interface Transaction_Equivocation {
  first: SignedAttestation;
  second: SignedAttestation;
}
export interface Transaction_Freeze {
  reports: SignedReport[];
  endorsedBase?: EndorsedBase;
}
export interface Transaction_InvalidUpdate {
  verdict: FraudVerdict;
  verdicts: NodeSignature[];
  attestations: SignedAttestation[];
}
export interface Transaction_Order {
  order: AccountOrder;
  signature: string;
}
export interface Transaction_ProvePresence {
  presence: MemberPresence;
  signature: string;
}
export interface Transaction_Redeem {
  presence: Presence;
  signature: string;
}
export interface Transaction_ReportLoad {
  reports: SignedLoadReport[];
}
export interface Transaction_RequestEpoch {
  request: EpochRequest;
  signature: string;
}
export interface Transaction_Reveal {
  ledger: number;
  epoch: number;
  secrets: RevealedSecret[];
}
export interface Transaction_Rotation {
  configuration: EndorsedConfiguration;
}
export interface Transaction_SelectBase {
  selections: SignedSelection[];
}
export interface Transaction_SetCapacity {
  change: CapacityChange;
  signature: string;
}
export interface Transaction_SubmitOrder {
  order: OrderRequest;
  signature: string;
}
export interface Transaction_Succeed {
  succession: Succession;
  signature: string;
}
export interface Transaction_TopUp {
  topUp: LiquidityTopUp;
  signature: string;
}
export interface Transaction_Withdrawal {
  proof: ResultProof;
}
export interface Vacancy {
  cause: Vacancy_Cause;
  epoch: number;
  vacatedAt: bigint;
  revealers: number[];
  rankedAt: bigint;
  ranking: number[];
  passed: number[];
  successor: number;
}
export type Vacancy_Cause = "resignation" | "silence" | "censorship" | "fraud";
export interface Vault {
  balance: bigint;
  paidToPool: bigint;
  drawnFromPool: bigint;
  withdrawn: bigint;
  anchoredHeight: bigint;
}
export interface VaultEvent {
  ledger: number;
  kind: VaultEvent_Kind;
  amount: bigint;
  account?: string;
  wallet?: string;
  orderId?: string;
  voidHead?: VoidHead;
  hasSurvivors?: boolean;
}
export type VaultEvent_Kind = "deposit" | "add_liquidity" | "forfeit_liquidity" | "draw" | "base_declared" | "void_withdrawal" | "repair_approved";
export type Verdict = "blameless" | "unresponsive" | "fraud";
export interface VoidHead {
  peer: number;
  head: string;
}
export interface WitnessSet {
  ledger: number;
  epoch: number;
  assignedAt: bigint;
  witnesses: number[];
  maxFaultyCount: number;
  writeThreshold: number;
  readThreshold: number;
}
export interface MerklePath {
  index: number;
  siblings: string[];
}
export interface Attestation {
  kind: Attestation_Kind;
  update: UpdateId;
}
export type Attestation_Kind = "propose" | "vote" | "cosign" | "prevote";
export interface ChannelCursor {
  ledger: number;
  epoch: number;
  peer: number;
  chainHeight: bigint;
  inboundSequence: bigint;
  inboundHead: string;
  acknowledgedSequence: bigint;
  acknowledgedHead: string;
  pendingSequence?: bigint;
}
export interface ChannelMessage {
  sequence: bigint;
  acknowledged: bigint;
  payload: ChannelMessage_Payload;
}
export interface ChannelMessage_Acknowledgement {
}
export interface ChannelMessage_Credit {
  sender: string;
  recipient: string;
  id: string;
  amount: bigint;
  memo: string;
  chainHeight?: bigint;
  terms?: RequestTerms;
  nonce?: string;
  endsGrant?: boolean;
}
export interface ChannelMessage_KeyNotice {
  wallet: string;
  signingKey: string;
  replacedKeys: string[];
  provenMillis: bigint[];
}
export type ChannelMessage_Payload =
  | ({ kind: "credit" } & ChannelMessage_Credit)
  | ({ kind: "refund" } & ChannelMessage_Refund)
  | ({ kind: "acknowledgement" } & ChannelMessage_Acknowledgement)
  | ({ kind: "key_notice" } & ChannelMessage_KeyNotice);
export interface ChannelMessage_Refund {
  creditSequence: bigint;
}
export type Entry =
  | ({ kind: "submission" } & Entry_Submission)
  | ({ kind: "delivery" } & Entry_Delivery)
  | ({ kind: "acknowledge" } & Entry_Acknowledge)
  | ({ kind: "allocation" } & Entry_Allocation)
  | ({ kind: "pruned_delivery" } & Entry_PrunedDelivery)
  | ({ kind: "channel_repair" } & Entry_ChannelRepair);
export interface Entry_Acknowledge {
  source: number;
}
export interface Entry_Allocation {
  wallets: Entry_OpeningBalance[];
  salt?: string;
  recoveryKey?: string;
}
export interface Entry_ChannelRepair {
  peer: number;
  step: RepairStep;
}
export interface Entry_Delivery {
  messages: ChannelMessage[];
  proof: ResultProof;
  laterMessages?: string[];
}
export interface Entry_OpeningBalance {
  key: string;
  balance: bigint;
}
export interface Entry_PrunedDelivery {
  source: number;
  messages: ChannelMessage[];
}
export interface Entry_Submission {
  request: SignedRequest;
}
export interface EntryCommitment {
  linkHash: string;
}
export interface ExecutedUpdate {
  update: Update;
  results: Result[];
}
export interface FeedLink {
  previous: string;
  wallet: string;
  sequence: bigint;
  entryHash: string;
}
export interface FeedState {
  key: string;
  sequence: bigint;
  head: string;
}
export interface Header {
  ledger: number;
  epoch: number;
  height: bigint;
  parent: string;
  chainHeight: bigint;
  bodyHash: string;
  resultsRoot: string;
  stateRoot: string;
  readsRoot: string;
  totals: Totals;
  handoverEpoch: number;
  timeMillis?: bigint;
}
export interface HeaderProof {
  ancestors: Header[];
  certificate: QuorumProof_Certificate;
}
export interface NodeSignature {
  signer: number;
  signature: string;
}
export type QuorumProof =
  | ({ kind: "lock" } & QuorumProof_Lock)
  | ({ kind: "certificate" } & QuorumProof_Certificate);
export interface QuorumProof_Certificate {
  header: Header;
  signatures: NodeSignature[];
}
export interface QuorumProof_Lock {
  header: Header;
  signatures: NodeSignature[];
}
export interface ReadNonce {
  value: string;
}
export interface Receipt {
  version: number;
  debit: ResultProof;
  credit: ResultProof;
}
export type RepairStep =
  | ({ kind: "cursor" } & RepairStep_Cursor)
  | ({ kind: "checkpoint" } & RepairStep_Checkpoint)
  | ({ kind: "messages" } & RepairStep_Messages);
export interface RepairStep_Checkpoint {
  isSent: boolean;
  head: string;
  messageHashes: string[];
}
export interface RepairStep_Cursor {
  cursor: ChannelCursor;
  signatures: NodeSignature[];
  voidHead?: ResultProof;
  laterMessages: string[];
}
export interface RepairStep_Messages {
  sent: ChannelMessage[];
  received: ChannelMessage[];
}
export type Result =
  | ({ kind: "wallet_entry" } & Result_WalletEntry)
  | ({ kind: "rejection" } & Result_Rejection)
  | ({ kind: "refusal" } & Result_Refusal)
  | ({ kind: "channel_head" } & Result_ChannelHead)
  | ({ kind: "redacted_entry" } & Result_RedactedEntry)
  | ({ kind: "request_payment" } & Result_RequestPayment)
  | ({ kind: "row_outcomes" } & Result_RowOutcomes)
  | ({ kind: "grant_outcome" } & Result_GrantOutcome)
  | ({ kind: "request_nonce" } & Result_RequestNonce)
  | ({ kind: "sent_key_notice" } & Result_SentKeyNotice)
  | ({ kind: "key_succession" } & Result_KeySuccession)
  | ({ kind: "feed_segment" } & Result_FeedSegment);
export interface Result_ChannelHead {
  destination: number;
  sequence: bigint;
  head: string;
}
export interface Result_FeedSegment {
  state: FeedState;
  previous: string;
  resultIndexes: number[];
}
export interface Result_GrantOutcome {
  request: Request;
}
export interface Result_KeySuccession {
  wallet: string;
  signingKey: string;
  replacedKeys: string[];
  provenMillis: bigint[];
}
export type Result_Posting =
  | ({ kind: "wallet_entry" } & Result_WalletEntry)
  | ({ kind: "redacted_entry" } & Result_RedactedEntry);
export interface Result_RedactedEntry {
  wallet: string;
  chainHeight: bigint;
  timeMillis: bigint;
  type: EntryType;
  amount: bigint;
  fee: bigint;
  id: string;
  counterparty?: string;
  channelSequence: bigint;
  memo: string;
  commitment: string;
}
export interface Result_Refusal {
  source: number;
  channelSequence: bigint;
  reason: Reason;
}
export interface Result_Rejection {
  request: Request;
  reason: Reason;
}
export interface Result_RequestNonce {
  nonce: string;
}
export interface Result_RequestPayment {
  wallet: string;
  requestId: string;
  payer: string;
  paymentId: string;
}
export interface Result_RowOutcome {
  reason?: Reason;
  channelSequence: bigint;
}
export interface Result_RowOutcomes {
  request: Request;
  rows: Result_RowOutcome[];
}
export interface Result_SentKeyNotice {
  request: Request;
  notice: ChannelMessage_KeyNotice;
}
export interface Result_WalletEntry {
  wallet: string;
  sequence: bigint;
  previous: string;
  chainHeight: bigint;
  type: EntryType;
  amount: bigint;
  fee: bigint;
  balance: bigint;
  id: string;
  counterparty?: string;
  channelSequence: bigint;
  memo: string;
  timeMillis?: bigint;
  salt?: string;
}
export interface ResultProof {
  result: Result;
  path: MerklePath;
  header: HeaderProof;
}
export interface RunningTotals {
  creditedAmount: bigint;
  earnings: RunningTotals_Earnings[];
}
export interface RunningTotals_Earnings {
  operator: number;
  amount: bigint;
}
export interface RunningTotals_Proof {
  totals: RunningTotals;
  path: MerklePath;
}
export interface SignedAttestation {
  attestation: Attestation;
  signer: number;
  signature: string;
}
export interface Thresholds {
  memberCount: number;
  majority: number;
  voteThreshold: number;
  agreementThreshold: number;
}
export interface Totals {
  balances: bigint;
  pendingOutbound: bigint;
  reserves: bigint;
  netPosition: bigint;
  paidToPool: bigint;
  drawnFromPool: bigint;
  withdrawn: bigint;
}
export interface Update {
  header: Header;
  signature: string;
  body: UpdateBody;
}
export interface UpdateBody {
  entries: Entry[];
  nonces: ReadNonce[];
  salt?: string;
  upgradeFormat?: number;
  blockHash?: string;
  evidenceHash?: string;
}
export interface UpdateEvidence {
  proofs: UpdateEvidence_DeliveryProof[];
  nonces: ReadNonce[];
}
export interface UpdateEvidence_DeliveryProof {
  proof: ResultProof;
  laterMessages: string[];
}
export interface UpdateId {
  ledger: number;
  epoch: number;
  height: bigint;
  hash: string;
}
export interface AccountAddress {
  key: string;
}
export type Action =
  | ({ kind: "open" } & Action_Open)
  | ({ kind: "transfer" } & Action_Transfer)
  | ({ kind: "withdraw" } & Action_Withdraw)
  | ({ kind: "enroll" } & Action_Enroll)
  | ({ kind: "release_liquidity" } & Action_ReleaseLiquidity)
  | ({ kind: "set_signing_key" } & Action_SetSigningKey)
  | ({ kind: "set_recovery_key" } & Action_SetRecoveryKey)
  | ({ kind: "add_view_key" } & Action_AddViewKey)
  | ({ kind: "remove_view_key" } & Action_RemoveViewKey)
  | ({ kind: "cancel" } & Action_Cancel)
  | ({ kind: "multi_transfer" } & Action_MultiTransfer)
  | ({ kind: "create_grant" } & Action_CreateGrant)
  | ({ kind: "end_grant" } & Action_EndGrant)
  | ({ kind: "announce_key" } & Action_AnnounceKey)
  | ({ kind: "add_ledger_view_key" } & Action_AddLedgerViewKey);
export interface Action_AddLedgerViewKey {
  key: string;
}
export interface Action_AddViewKey {
  key: string;
}
export interface Action_AnnounceKey {
  ledger: number;
}
export interface Action_Cancel {
}
export interface Action_CreateGrant {
  terms: GrantTerms;
  maxFee: bigint;
}
export interface Action_EndGrant {
  grantId: string;
}
export interface Action_Enroll {
  customer: string;
  amount: bigint;
}
export type Action_GrantChange =
  | ({ kind: "create_grant" } & Action_CreateGrant)
  | ({ kind: "end_grant" } & Action_EndGrant)
  | ({ kind: "announce_key" } & Action_AnnounceKey);
export type Action_KeyChange =
  | ({ kind: "set_signing_key" } & Action_SetSigningKey)
  | ({ kind: "set_recovery_key" } & Action_SetRecoveryKey)
  | ({ kind: "add_view_key" } & Action_AddViewKey)
  | ({ kind: "remove_view_key" } & Action_RemoveViewKey)
  | ({ kind: "add_ledger_view_key" } & Action_AddLedgerViewKey);
export interface Action_MultiTransfer {
  rows: Action_Row[];
  maxFee: bigint;
  nonce: string;
  isAtomic: boolean;
  batchId?: string;
}
export interface Action_Open {
}
export interface Action_ReleaseLiquidity {
  amount: bigint;
}
export interface Action_RemoveViewKey {
  key: string;
}
export interface Action_Row {
  id: string;
  recipient: string;
  amount: bigint;
  memo: string;
}
export interface Action_SetRecoveryKey {
  key: string;
}
export interface Action_SetSigningKey {
  key: string;
}
export interface Action_Transfer {
  recipient: string;
  amount: bigint;
  maxFee: bigint;
  memo: string;
  terms?: RequestTerms;
}
export interface Action_Withdraw {
  account: string;
  amount: bigint;
}
export interface Delegation {
  sessionKey: string;
  expiry: bigint;
  signature: string;
}
export interface Delegation_Leaf {
  signer: string;
  request: Request;
}
export interface Delegation_Terms {
  wallet: string;
  sessionKey: string;
  expiry: bigint;
}
export type EntryType = "open" | "debit" | "credit" | "refund" | "deposit" | "withdrawal" | "fee" | "liquidity_release" | "signing_key_set" | "recovery_key_set" | "view_key_added" | "view_key_removed";
export interface Grant {
  wallet: string;
  id: string;
  terms: GrantTerms;
  createdMillis: bigint;
  feeLimit: bigint;
  periodIndex: bigint;
  spentAmount: bigint;
  spentFees: bigint;
  reservedFees: bigint;
}
export interface GrantIds_ScopeInput {
  wallet: string;
  key: string;
  grantId: string;
}
export interface GrantIds_SuffixInput {
  scope: bigint;
  id: string;
}
export interface GrantTerms {
  key: string;
  limit: bigint;
  periodSeconds: bigint;
  maxAmount: bigint;
  payee?: string;
  lifetimeSeconds: bigint;
  isHold: boolean;
  hashLock?: string;
}
export interface GrantUse {
  grantId: string;
  isFinal: boolean;
  replacedKey?: string;
}
export interface Precondition {
  epoch: number;
  unusedIds: string[];
}
export type Reason = "insufficient_funds" | "fee_too_high" | "unknown_wallet" | "unknown_recipient" | "unknown_ledger" | "no_headroom" | "amount_overflow" | "already_open" | "not_permitted" | "ledger_full" | "expired" | "request_expired" | "already_paid" | "expiry_too_far" | "no_grant" | "limit_exceeded" | "too_many_grants";
export interface Request {
  wallet: string;
  id: string;
  expiry: bigint;
  action: Action;
  grant?: GrantUse;
  nonce?: string;
  precondition?: Precondition;
}
export interface RequestBatch {
  root: string;
}
export interface RequestKey {
  wallet: string;
  id: string;
}
export interface RequestTerms {
  expires: bigint;
  nonce: string;
}
export interface RequestTerms_IdInput {
  recipient: string;
  amount: bigint;
  reference: string;
  terms: RequestTerms;
}
export interface SignedRequest {
  request: Request;
  signature: string;
  signer?: string;
  batchPath?: MerklePath;
  delegation?: Delegation;
}
export interface WalletKeys {
  signingKey: string;
  recoveryKey?: string;
  viewKeys: string[];
}
export interface WalletState {
  key: string;
  balance: bigint;
  sequence: bigint;
  head: string;
  keys?: WalletKeys;
  awaitsFunds?: boolean;
}

/** Maps each name in docs/schema.md to its type. */
export interface Schema {
  "Answer": Answer;
  "Answer.FeedHead": Answer_FeedHead;
  "Answer.FeedPage": Answer_FeedPage;
  "Answer.GrantsPage": Answer_GrantsPage;
  "Answer.Head": Answer_Head;
  "Answer.Outcome": Answer_Outcome;
  "Answer.Problem": Answer_Problem;
  "Answer.ProvenGrant": Answer_ProvenGrant;
  "Answer.ProvenTotals": Answer_ProvenTotals;
  "Answer.SignedStatement": Answer_SignedStatement;
  "Answer.UpdatePage": Answer_UpdatePage;
  "Answer.WalletPage": Answer_WalletPage;
  "Batch": Batch;
  "Batch.Item": Batch_Item;
  "BlockPage": BlockPage;
  "Call": Call;
  "Call.CheckOpen": Call_CheckOpen;
  "Call.GetAbsence": Call_GetAbsence;
  "Call.GetCommit": Call_GetCommit;
  "Call.GetCredit": Call_GetCredit;
  "Call.GetDeclaration": Call_GetDeclaration;
  "Call.GetFeedHead": Call_GetFeedHead;
  "Call.GetFeedPage": Call_GetFeedPage;
  "Call.GetGrant": Call_GetGrant;
  "Call.GetHead": Call_GetHead;
  "Call.GetIncoming": Call_GetIncoming;
  "Call.GetKeySuccession": Call_GetKeySuccession;
  "Call.GetOutcome": Call_GetOutcome;
  "Call.GetRowOutcomes": Call_GetRowOutcomes;
  "Call.GetTotals": Call_GetTotals;
  "Call.GetUpdates": Call_GetUpdates;
  "Call.Read": Call_Read;
  "Call.Submit": Call_Submit;
  "Call.Watch": Call_Watch;
  "CapacityStatus": CapacityStatus;
  "CapacityStatus.LedgerDemand": CapacityStatus_LedgerDemand;
  "CapacityStatus.OperatorUsage": CapacityStatus_OperatorUsage;
  "ChainFact": ChainFact;
  "ChainFact.Account": ChainFact_Account;
  "ChainFact.Epoch": ChainFact_Epoch;
  "ChainFact.OrderStatus": ChainFact_OrderStatus;
  "ChainFact.Payout": ChainFact_Payout;
  "ChainFact.PayoutStatus": ChainFact_PayoutStatus;
  "ChainFact.Route": ChainFact_Route;
  "ChainFact.Summary": ChainFact_Summary;
  "Credential": Credential;
  "Credential.Payment": Credential_Payment;
  "Credential.Reader": Credential_Reader;
  "FeedItem": FeedItem;
  "FeedItem.Disclosed": FeedItem_Disclosed;
  "FeedItem.Withheld": FeedItem_Withheld;
  "Health": Health;
  "HeldUpdate": HeldUpdate;
  "LedgerCall": LedgerCall;
  "NodeHealth": NodeHealth;
  "NodeHealth.LedgerHealth": NodeHealth_LedgerHealth;
  "NodeHealth.WitnessWait": NodeHealth_WitnessWait;
  "Offer": Offer;
  "PaymentToken": PaymentToken;
  "ProblemCode": ProblemCode;
  "ReadGrant": ReadGrant;
  "SelectionStatus": SelectionStatus;
  "SignedFact": SignedFact;
  "Statement": Statement;
  "Statement.Absence": Statement_Absence;
  "Statement.Commit": Statement_Commit;
  "Statement.Declaration": Statement_Declaration;
  "UnprovenWithdrawal": UnprovenWithdrawal;
  "UpdateLink": UpdateLink;
  "AccountOrder": AccountOrder;
  "AccountOrder.AddLiquidity": AccountOrder_AddLiquidity;
  "AccountOrder.Deposit": AccountOrder_Deposit;
  "AccountOrder.Instruction": AccountOrder_Instruction;
  "AccountOrder.OpenLedger": AccountOrder_OpenLedger;
  "AccountOrder.Pay": AccountOrder_Pay;
  "AccountOrder.RegisterNode": AccountOrder_RegisterNode;
  "AccountOrder.RegisterOperator": AccountOrder_RegisterOperator;
  "AccountOrder.SetFee": AccountOrder_SetFee;
  "Accusation": Accusation;
  "Accusation.Kind": Accusation_Kind;
  "BaseDeclaration": BaseDeclaration;
  "Block": Block;
  "BlockExtract": BlockExtract;
  "CapacityChange": CapacityChange;
  "CapacityPolicy": CapacityPolicy;
  "CapacityRecords": CapacityRecords;
  "CapacitySettings": CapacitySettings;
  "Checkpoint": Checkpoint;
  "Configuration": Configuration;
  "DeclaredBase": DeclaredBase;
  "EndorsedBase": EndorsedBase;
  "EndorsedConfiguration": EndorsedConfiguration;
  "Endorsement": Endorsement;
  "EpochRecord": EpochRecord;
  "EpochRecord.State": EpochRecord_State;
  "EpochRequest": EpochRequest;
  "EpochRequest.Kind": EpochRequest_Kind;
  "ExtractPage": ExtractPage;
  "FeeChange": FeeChange;
  "FeeSchedule": FeeSchedule;
  "FraudVerdict": FraudVerdict;
  "LedgerCapacity": LedgerCapacity;
  "LedgerHolder": LedgerHolder;
  "LedgerLoad": LedgerLoad;
  "LedgerRecord": LedgerRecord;
  "LiquidityTopUp": LiquidityTopUp;
  "Load": Load;
  "LoadReport": LoadReport;
  "LossDeclaration": LossDeclaration;
  "LostMembers": LostMembers;
  "MemberPresence": MemberPresence;
  "NetworkDescriptor": NetworkDescriptor;
  "NetworkParameters": NetworkParameters;
  "NodeConsent": NodeConsent;
  "OperatorClass": OperatorClass;
  "OperatorRecord": OperatorRecord;
  "OrderRequest": OrderRequest;
  "PayoutApproval": PayoutApproval;
  "Presence": Presence;
  "Recovery": Recovery;
  "Removal": Removal;
  "RepairApproval": RepairApproval;
  "Report": Report;
  "RevealedSecret": RevealedSecret;
  "Seat": Seat;
  "SeatAcceptance": SeatAcceptance;
  "SelectedBase": SelectedBase;
  "SignedAcceptance": SignedAcceptance;
  "SignedAccusation": SignedAccusation;
  "SignedBlock": SignedBlock;
  "SignedCheckpoint": SignedCheckpoint;
  "SignedExtractPage": SignedExtractPage;
  "SignedLoadReport": SignedLoadReport;
  "SignedReport": SignedReport;
  "SignedSelection": SignedSelection;
  "StakeEvent": StakeEvent;
  "StakeEvent.Kind": StakeEvent_Kind;
  "StakeRecord": StakeRecord;
  "StakeRecord.Status": StakeRecord_Status;
  "Succession": Succession;
  "Takeover": Takeover;
  "TakeoverOutcome": TakeoverOutcome;
  "TakeoverOutcome.BaseSource": TakeoverOutcome_BaseSource;
  "Transaction": Transaction;
  "Transaction.AcceptSeat": Transaction_AcceptSeat;
  "Transaction.AcceptSeats": Transaction_AcceptSeats;
  "Transaction.Accuse": Transaction_Accuse;
  "Transaction.AddCertificate": Transaction_AddCertificate;
  "Transaction.Anchor": Transaction_Anchor;
  "Transaction.ApprovePayout": Transaction_ApprovePayout;
  "Transaction.ApproveRepair": Transaction_ApproveRepair;
  "Transaction.Claim": Transaction_Claim;
  "Transaction.DeclareBase": Transaction_DeclareBase;
  "Transaction.DeclareLost": Transaction_DeclareLost;
  "Transaction.Equivocation": Transaction_Equivocation;
  "Transaction.Freeze": Transaction_Freeze;
  "Transaction.InvalidUpdate": Transaction_InvalidUpdate;
  "Transaction.Order": Transaction_Order;
  "Transaction.ProvePresence": Transaction_ProvePresence;
  "Transaction.Redeem": Transaction_Redeem;
  "Transaction.ReportLoad": Transaction_ReportLoad;
  "Transaction.RequestEpoch": Transaction_RequestEpoch;
  "Transaction.Reveal": Transaction_Reveal;
  "Transaction.Rotation": Transaction_Rotation;
  "Transaction.SelectBase": Transaction_SelectBase;
  "Transaction.SetCapacity": Transaction_SetCapacity;
  "Transaction.SubmitOrder": Transaction_SubmitOrder;
  "Transaction.Succeed": Transaction_Succeed;
  "Transaction.TopUp": Transaction_TopUp;
  "Transaction.Withdrawal": Transaction_Withdrawal;
  "Vacancy": Vacancy;
  "Vacancy.Cause": Vacancy_Cause;
  "Vault": Vault;
  "VaultEvent": VaultEvent;
  "VaultEvent.Kind": VaultEvent_Kind;
  "Verdict": Verdict;
  "VoidHead": VoidHead;
  "WitnessSet": WitnessSet;
  "MerklePath": MerklePath;
  "Attestation": Attestation;
  "Attestation.Kind": Attestation_Kind;
  "ChannelCursor": ChannelCursor;
  "ChannelMessage": ChannelMessage;
  "ChannelMessage.Acknowledgement": ChannelMessage_Acknowledgement;
  "ChannelMessage.Credit": ChannelMessage_Credit;
  "ChannelMessage.KeyNotice": ChannelMessage_KeyNotice;
  "ChannelMessage.Payload": ChannelMessage_Payload;
  "ChannelMessage.Refund": ChannelMessage_Refund;
  "Entry": Entry;
  "Entry.Acknowledge": Entry_Acknowledge;
  "Entry.Allocation": Entry_Allocation;
  "Entry.ChannelRepair": Entry_ChannelRepair;
  "Entry.Delivery": Entry_Delivery;
  "Entry.OpeningBalance": Entry_OpeningBalance;
  "Entry.PrunedDelivery": Entry_PrunedDelivery;
  "Entry.Submission": Entry_Submission;
  "EntryCommitment": EntryCommitment;
  "ExecutedUpdate": ExecutedUpdate;
  "FeedLink": FeedLink;
  "FeedState": FeedState;
  "Header": Header;
  "HeaderProof": HeaderProof;
  "NodeSignature": NodeSignature;
  "QuorumProof": QuorumProof;
  "QuorumProof.Certificate": QuorumProof_Certificate;
  "QuorumProof.Lock": QuorumProof_Lock;
  "ReadNonce": ReadNonce;
  "Receipt": Receipt;
  "RepairStep": RepairStep;
  "RepairStep.Checkpoint": RepairStep_Checkpoint;
  "RepairStep.Cursor": RepairStep_Cursor;
  "RepairStep.Messages": RepairStep_Messages;
  "Result": Result;
  "Result.ChannelHead": Result_ChannelHead;
  "Result.FeedSegment": Result_FeedSegment;
  "Result.GrantOutcome": Result_GrantOutcome;
  "Result.KeySuccession": Result_KeySuccession;
  "Result.Posting": Result_Posting;
  "Result.RedactedEntry": Result_RedactedEntry;
  "Result.Refusal": Result_Refusal;
  "Result.Rejection": Result_Rejection;
  "Result.RequestNonce": Result_RequestNonce;
  "Result.RequestPayment": Result_RequestPayment;
  "Result.RowOutcome": Result_RowOutcome;
  "Result.RowOutcomes": Result_RowOutcomes;
  "Result.SentKeyNotice": Result_SentKeyNotice;
  "Result.WalletEntry": Result_WalletEntry;
  "ResultProof": ResultProof;
  "RunningTotals": RunningTotals;
  "RunningTotals.Earnings": RunningTotals_Earnings;
  "RunningTotals.Proof": RunningTotals_Proof;
  "SignedAttestation": SignedAttestation;
  "Thresholds": Thresholds;
  "Totals": Totals;
  "Update": Update;
  "UpdateBody": UpdateBody;
  "UpdateEvidence": UpdateEvidence;
  "UpdateEvidence.DeliveryProof": UpdateEvidence_DeliveryProof;
  "UpdateId": UpdateId;
  "AccountAddress": AccountAddress;
  "Action": Action;
  "Action.AddLedgerViewKey": Action_AddLedgerViewKey;
  "Action.AddViewKey": Action_AddViewKey;
  "Action.AnnounceKey": Action_AnnounceKey;
  "Action.Cancel": Action_Cancel;
  "Action.CreateGrant": Action_CreateGrant;
  "Action.EndGrant": Action_EndGrant;
  "Action.Enroll": Action_Enroll;
  "Action.GrantChange": Action_GrantChange;
  "Action.KeyChange": Action_KeyChange;
  "Action.MultiTransfer": Action_MultiTransfer;
  "Action.Open": Action_Open;
  "Action.ReleaseLiquidity": Action_ReleaseLiquidity;
  "Action.RemoveViewKey": Action_RemoveViewKey;
  "Action.Row": Action_Row;
  "Action.SetRecoveryKey": Action_SetRecoveryKey;
  "Action.SetSigningKey": Action_SetSigningKey;
  "Action.Transfer": Action_Transfer;
  "Action.Withdraw": Action_Withdraw;
  "Delegation": Delegation;
  "Delegation.Leaf": Delegation_Leaf;
  "Delegation.Terms": Delegation_Terms;
  "EntryType": EntryType;
  "Grant": Grant;
  "GrantIds.ScopeInput": GrantIds_ScopeInput;
  "GrantIds.SuffixInput": GrantIds_SuffixInput;
  "GrantTerms": GrantTerms;
  "GrantUse": GrantUse;
  "Precondition": Precondition;
  "Reason": Reason;
  "Request": Request;
  "RequestBatch": RequestBatch;
  "RequestKey": RequestKey;
  "RequestTerms": RequestTerms;
  "RequestTerms.IdInput": RequestTerms_IdInput;
  "SignedRequest": SignedRequest;
  "WalletKeys": WalletKeys;
  "WalletState": WalletState;
}

/** The records that have a hash domain. */
export type HashedName = "ChainFact.Account" | "ChainFact.Epoch" | "ChainFact.OrderStatus" | "ChainFact.Payout" | "ChainFact.PayoutStatus" | "ChainFact.Route" | "ChainFact.Summary" | "PaymentToken" | "ReadGrant" | "Statement.Absence" | "Statement.Commit" | "Statement.Declaration" | "AccountOrder" | "Accusation" | "BaseDeclaration" | "Block" | "CapacityChange" | "Checkpoint" | "Configuration" | "Endorsement" | "EpochRequest" | "ExtractPage" | "FraudVerdict" | "LiquidityTopUp" | "LoadReport" | "LossDeclaration" | "MemberPresence" | "NodeConsent" | "OrderRequest" | "PayoutApproval" | "Presence" | "RepairApproval" | "Report" | "SeatAcceptance" | "SelectedBase" | "Succession" | "Attestation" | "ChannelCursor" | "ChannelMessage" | "EntryCommitment" | "FeedLink" | "FeedState" | "Header" | "ReadNonce" | "Result.ChannelHead" | "Result.FeedSegment" | "Result.GrantOutcome" | "Result.KeySuccession" | "Result.RedactedEntry" | "Result.Refusal" | "Result.Rejection" | "Result.RequestNonce" | "Result.RequestPayment" | "Result.RowOutcomes" | "Result.SentKeyNotice" | "Result.WalletEntry" | "RunningTotals" | "UpdateBody" | "UpdateEvidence" | "Delegation.Leaf" | "Delegation.Terms" | "Grant" | "GrantIds.ScopeInput" | "GrantIds.SuffixInput" | "Request" | "RequestBatch" | "RequestKey" | "RequestTerms.IdInput" | "WalletState";

export type Definition =
  | {
      domain?: number;
      fields: [property: string, jsonProperty: string, type: string][];
      /** The number of leading fields of format 1, if the record has fields of later formats. */
      plainFieldCount?: number;
      /** The format that added each field, if any is later than 1. */
      formats?: number[];
    }
  | { variants: [tag: number, kind: string, type: string][] }
  | { constants: string[] };

export const DEFINITIONS: Record<keyof Schema, Definition> = {
  "Answer": {"variants":[[1,"outcome","Answer.Outcome"],[2,"wallet_page","Answer.WalletPage"],[3,"update_page","Answer.UpdatePage"],[4,"head","Answer.Head"],[5,"problem","Answer.Problem"],[6,"signed_statement","Answer.SignedStatement"],[7,"proven_totals","Answer.ProvenTotals"],[20,"grants_page","Answer.GrantsPage"],[21,"proven_grant","Answer.ProvenGrant"],[30,"feed_head","Answer.FeedHead"],[31,"feed_page","Answer.FeedPage"]]},
  "Answer.FeedHead": {"fields":[["state","state","FeedState"],["statePath","state_path","MerklePath"],["header","header","HeaderProof"],["noncePath","nonce_path","MerklePath"]]},
  "Answer.FeedPage": {"fields":[["previous","previous","hash"],["items","items","FeedItem[]"],["anchor","anchor","ResultProof"]]},
  "Answer.GrantsPage": {"fields":[["page","page","Answer.WalletPage"],["grants","grants","Grant[]"],["grantsPath","grants_path","MerklePath"]]},
  "Answer.Head": {"fields":[["certificate","certificate","QuorumProof.Certificate"]]},
  "Answer.Outcome": {"fields":[["proof","proof","ResultProof"],["credit","credit","ResultProof?"]]},
  "Answer.Problem": {"fields":[["code","code","ProblemCode"],["detail","detail","string"],["operatorUrl","operator_url","string?"]]},
  "Answer.ProvenGrant": {"fields":[["grant","grant","Grant"],["grantPath","grant_path","MerklePath"],["grantsPath","grants_path","MerklePath"],["header","header","HeaderProof"],["noncePath","nonce_path","MerklePath"]]},
  "Answer.ProvenTotals": {"fields":[["certificate","certificate","QuorumProof.Certificate"],["running","running","RunningTotals.Proof?"]]},
  "Answer.SignedStatement": {"fields":[["statement","statement","Statement"],["signature","signature","NodeSignature"]]},
  "Answer.UpdatePage": {"fields":[["updates","updates","Update[]"]]},
  "Answer.WalletPage": {"fields":[["state","state","WalletState"],["statePath","state_path","MerklePath"],["header","header","HeaderProof"],["noncePath","nonce_path","MerklePath?"],["entries","entries","Result.WalletEntry[]"],["anchor","anchor","ResultProof?"]]},
  "Batch": {"fields":[["calls","calls","LedgerCall[]"]]},
  "Batch.Item": {"fields":[["index","index","int"],["answer","answer","Answer"]]},
  "BlockPage": {"fields":[["tipHeight","tip_height","long"],["blocks","blocks","SignedBlock[]"]]},
  "Call": {"variants":[[1,"submit","Call.Submit"],[2,"get_outcome","Call.GetOutcome"],[3,"get_credit","Call.GetCredit"],[4,"read","Call.Read"],[5,"watch","Call.Watch"],[6,"get_updates","Call.GetUpdates"],[7,"get_head","Call.GetHead"],[8,"get_absence","Call.GetAbsence"],[9,"get_commit","Call.GetCommit"],[10,"get_incoming","Call.GetIncoming"],[11,"check_open","Call.CheckOpen"],[12,"get_totals","Call.GetTotals"],[13,"get_row_outcomes","Call.GetRowOutcomes"],[14,"get_declaration","Call.GetDeclaration"],[20,"get_grant","Call.GetGrant"],[21,"get_key_succession","Call.GetKeySuccession"],[30,"get_feed_head","Call.GetFeedHead"],[31,"get_feed_page","Call.GetFeedPage"]]},
  "Call.CheckOpen": {"fields":[["wallet","wallet","public_key"]]},
  "Call.GetAbsence": {"fields":[["wallet","wallet","public_key"],["ids","ids","uuid[]"]]},
  "Call.GetCommit": {"fields":[["height","height","long"]]},
  "Call.GetCredit": {"fields":[["source","source","int"],["channelSequence","channel_sequence","long"]]},
  "Call.GetDeclaration": {"fields":[]},
  "Call.GetFeedHead": {"fields":[["key","key","public_key"],["nonce","nonce","uuid"]]},
  "Call.GetFeedPage": {"fields":[["key","key","public_key"],["after","after","long"],["waits","waits","boolean"]]},
  "Call.GetGrant": {"fields":[["wallet","wallet","public_key"],["grantId","grant_id","uuid"],["nonce","nonce","uuid"]]},
  "Call.GetHead": {"fields":[]},
  "Call.GetIncoming": {"fields":[["wallet","wallet","public_key"],["id","id","uuid"],["type","type","EntryType"],["counterparty","counterparty","Address?"]]},
  "Call.GetKeySuccession": {"fields":[["key","key","public_key"]]},
  "Call.GetOutcome": {"fields":[["wallet","wallet","public_key"],["id","id","uuid"]]},
  "Call.GetRowOutcomes": {"fields":[["wallet","wallet","public_key"],["rowId","row_id","uuid"]]},
  "Call.GetTotals": {"fields":[]},
  "Call.GetUpdates": {"fields":[["fromHeight","from_height","long"]]},
  "Call.Read": {"fields":[["wallet","wallet","public_key"],["nonce","nonce","uuid?"],["after","after","long"],["limit","limit","int"],["withGrants","with_grants","boolean"]],"plainFieldCount":4,"formats":[1,1,1,1,4]},
  "Call.Submit": {"fields":[["request","request","SignedRequest"]]},
  "Call.Watch": {"fields":[["wallet","wallet","public_key"],["after","after","long"]]},
  "CapacityStatus": {"fields":[["chainHeight","chain_height","long"],["policy","policy","CapacityPolicy?"],["operators","operators","CapacityStatus.OperatorUsage[]"],["ledgers","ledgers","CapacityStatus.LedgerDemand[]"]]},
  "CapacityStatus.LedgerDemand": {"fields":[["id","id","int"],["peakLoad","peak_load","Load"],["requiredClass","required_class","int"],["availableClass","available_class","int"],["relocating","relocating","boolean"],["operator","operator","int"],["undersizedParticipants","undersized_participants","int[]"]]},
  "CapacityStatus.OperatorUsage": {"fields":[["id","id","int"],["key","key","public_key"],["capacityClass","capacity_class","int"],["eligible","eligible","boolean"],["load","load","Load"]]},
  "ChainFact": {"variants":[[1,"summary","ChainFact.Summary"],[2,"route","ChainFact.Route"],[3,"epoch","ChainFact.Epoch"],[4,"account","ChainFact.Account"],[5,"payout","ChainFact.Payout"],[6,"order_status","ChainFact.OrderStatus"],[7,"payout_status","ChainFact.PayoutStatus"]]},
  "ChainFact.Account": {"domain":22,"fields":[["chainHeight","chain_height","long"],["key","key","public_key"],["balance","balance","long"],["nonce","nonce","long"],["operator","operator","OperatorRecord?"],["stakes","stakes","StakeRecord[]"]],"plainFieldCount":5,"formats":[1,1,1,1,1,2]},
  "ChainFact.Epoch": {"domain":21,"fields":[["chainHeight","chain_height","long"],["epoch","epoch","EpochRecord"]]},
  "ChainFact.OrderStatus": {"domain":88,"fields":[["chainHeight","chain_height","long"],["account","account","public_key"],["id","id","uuid"],["appliedAt","applied_at","long"],["instruction","instruction","AccountOrder.Instruction?"]]},
  "ChainFact.Payout": {"domain":23,"fields":[["chainHeight","chain_height","long"],["ledger","ledger","int"],["entryHash","entry_hash","hash"],["paid","paid","boolean"]]},
  "ChainFact.PayoutStatus": {"domain":199,"fields":[["chainHeight","chain_height","long"],["ledger","ledger","int"],["entryHash","entry_hash","hash"],["paid","paid","boolean"],["slotFee","slot_fee","long"]]},
  "ChainFact.Route": {"domain":20,"fields":[["chainHeight","chain_height","long"],["ledger","ledger","LedgerRecord"],["epochs","epochs","EpochRecord[]"],["operators","operators","OperatorRecord[]"]]},
  "ChainFact.Summary": {"domain":19,"fields":[["chainHeight","chain_height","long"],["blockCapacity","block_capacity","int"],["stakeAmount","stake_amount","long"],["ledgerCount","ledger_count","int"],["operatorCount","operator_count","int"],["mempoolSize","mempool_size","int"],["poolBalance","pool_balance","long"],["totalSupply","total_supply","long"],["accountBalances","account_balances","long"],["stakeBalances","stake_balances","long"],["burned","burned","long"],["parameters","parameters","NetworkParameters?"]],"plainFieldCount":10,"formats":[1,1,1,1,1,1,1,1,1,1,2,2]},
  "Credential": {"variants":[[1,"reader","Credential.Reader"],[2,"payment","Credential.Payment"]]},
  "Credential.Payment": {"fields":[["token","token","hash"]]},
  "Credential.Reader": {"fields":[["key","key","public_key"],["node","node","int"],["expiry","expiry","long"],["signature","signature","signature"],["grantId","grant_id","uuid?"],["replacedKey","replaced_key","public_key?"]],"plainFieldCount":4,"formats":[1,1,1,1,4,5]},
  "FeedItem": {"variants":[[1,"disclosed","FeedItem.Disclosed"],[2,"withheld","FeedItem.Withheld"]]},
  "FeedItem.Disclosed": {"fields":[["entry","entry","Result.WalletEntry"]]},
  "FeedItem.Withheld": {"fields":[["wallet","wallet","public_key"],["sequence","sequence","long"],["entryHash","entry_hash","hash"]]},
  "Health": {"constants":["serving","degraded","stalled"]},
  "HeldUpdate": {"fields":[["operator","operator","int"],["header","header","Header?"],["proof","proof","HeaderProof?"],["head","head","UpdateId"],["storedHeight","stored_height","long"],["offer","offer","Offer"],["selection","selection","SelectionStatus?"]]},
  "LedgerCall": {"fields":[["ledger","ledger","int"],["escalate","escalate","boolean"],["call","call","Call"],["credential","credential","Credential?"]],"plainFieldCount":3,"formats":[1,1,1,2]},
  "NodeHealth": {"fields":[["operator","operator","int"],["chainHeight","chain_height","long"],["ledgers","ledgers","NodeHealth.LedgerHealth[]"],["problems","problems","string[]"],["witnessWaits","witness_waits","NodeHealth.WitnessWait[]"]],"plainFieldCount":4,"formats":[1,1,1,1,4]},
  "NodeHealth.LedgerHealth": {"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["health","health","Health"],["leader","leader","int"],["view","view","int"],["votingMemberCount","voting_member_count","int"],["headroom","headroom","long"]]},
  "NodeHealth.WitnessWait": {"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["witnesses","witnesses","int[]"]]},
  "Offer": {"fields":[["proofs","proofs","QuorumProof[]"],["links","links","UpdateLink[]"],["confirmedUpdates","confirmed_updates","hash[]"]]},
  "PaymentToken": {"domain":121,"fields":[["id","id","uuid"],["sender","sender","Address"],["recipient","recipient","Address"],["amount","amount","long"],["memo","memo","string"]]},
  "ProblemCode": {"constants":["malformed","too_large","bad_signature","expired","expiry_too_far","not_found","not_operator","unavailable","destination_unavailable","overloaded","timeout","conflict","unauthorized","invalid_transaction","rationed"]},
  "ReadGrant": {"domain":120,"fields":[["ledger","ledger","int"],["node","node","int"],["expiry","expiry","long"]]},
  "SelectionStatus": {"fields":[["selection","selection","SignedSelection?"],["provenHeight","proven_height","long"],["headers","headers","Header[]"],["withdrawals","withdrawals","UnprovenWithdrawal[]"],["rejectedLinks","rejected_links","UpdateLink[]"],["awaitedNodes","awaited_nodes","int[]"],["hasFork","has_fork","boolean"]]},
  "SignedFact": {"fields":[["fact","fact","ChainFact"],["signature","signature","signature"]]},
  "Statement": {"variants":[[1,"absence","Statement.Absence"],[2,"commit","Statement.Commit"],[3,"declaration","Statement.Declaration"]]},
  "Statement.Absence": {"domain":63,"fields":[["wallet","wallet","Address"],["chainHeight","chain_height","long"],["ids","ids","uuid[]"],["heldLedgers","held_ledgers","int[]"]],"plainFieldCount":3,"formats":[1,1,1,4]},
  "Statement.Commit": {"domain":64,"fields":[["update","update","UpdateId"]]},
  "Statement.Declaration": {"domain":198,"fields":[["ledger","ledger","int"],["chainHeight","chain_height","long"],["hasDeclaredBase","has_declared_base","boolean"]]},
  "UnprovenWithdrawal": {"fields":[["height","height","long"],["wallet","wallet","public_key"],["id","id","uuid"]]},
  "UpdateLink": {"fields":[["update","update","UpdateId"],["parent","parent","hash"]]},
  "AccountOrder": {"domain":17,"fields":[["account","account","public_key"],["nonce","nonce","long"],["instruction","instruction","AccountOrder.Instruction"]]},
  "AccountOrder.AddLiquidity": {"fields":[["ledger","ledger","int"],["amount","amount","long"]]},
  "AccountOrder.Deposit": {"fields":[["wallet","wallet","Address"],["amount","amount","long"]]},
  "AccountOrder.Instruction": {"variants":[[1,"pay","AccountOrder.Pay"],[2,"deposit","AccountOrder.Deposit"],[3,"add_liquidity","AccountOrder.AddLiquidity"],[4,"register_operator","AccountOrder.RegisterOperator"],[5,"open_ledger","AccountOrder.OpenLedger"],[6,"register_node","AccountOrder.RegisterNode"],[7,"set_fee","AccountOrder.SetFee"]]},
  "AccountOrder.OpenLedger": {"fields":[["fee","fee","long"],["minimumHeadroom","minimum_headroom","long"],["quorumSize","quorum_size","int"],["liquidity","liquidity","long"]]},
  "AccountOrder.Pay": {"fields":[["recipient","recipient","public_key"],["amount","amount","long"]]},
  "AccountOrder.RegisterNode": {"fields":[["nodeKey","node_key","public_key"],["consent","consent","signature"],["peerAddress","peer_address","string"],["apiUrl","api_url","string"]]},
  "AccountOrder.RegisterOperator": {"fields":[["peerAddress","peer_address","string"],["apiUrl","api_url","string"]]},
  "AccountOrder.SetFee": {"fields":[["ledger","ledger","int"],["fee","fee","long"]]},
  "Accusation": {"domain":80,"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["accuser","accuser","int"],["accused","accused","int"],["kind","kind","Accusation.Kind"],["expiry","expiry","long"]]},
  "Accusation.Kind": {"constants":["silence","censorship","stall","absence","missing_votes"]},
  "BaseDeclaration": {"domain":150,"fields":[["lostBase","lost_base","UpdateId"],["base","base","UpdateId"],["withdrawals","withdrawals","Result[]"],["withdrawn","withdrawn","long"],["chainHeight","chain_height","long"]]},
  "Block": {"domain":18,"fields":[["height","height","long"],["parent","parent","hash"],["timestampMs","timestamp_ms","long"],["transactions","transactions","Transaction[]"],["operators","operators","OperatorRecord[]"],["ledgers","ledgers","LedgerRecord[]"],["epochs","epochs","EpochRecord[]"],["outcomes","outcomes","TakeoverOutcome[]"],["vaultEvents","vault_events","VaultEvent[]"],["stakeEvents","stake_events","StakeEvent[]"],["poolBalance","pool_balance","long"],["deferredLedgers","deferred_ledgers","int[]"],["parameters","parameters","NetworkParameters?"],["version","version","int"],["witnessSets","witness_sets","WitnessSet[]"],["lostMembers","lost_members","LostMembers[]"],["capacity","capacity","CapacityRecords?"]],"plainFieldCount":12,"formats":[1,1,1,1,1,1,1,1,1,1,1,1,2,3,4,4,4]},
  "BlockExtract": {"fields":[["blockHash","block_hash","hash"],["version","version","int"],["vaultEvents","vault_events","VaultEvent[]"],["paidEntries","paid_entries","hash[]"]]},
  "CapacityChange": {"domain":160,"fields":[["revision","revision","long"],["settings","settings","CapacitySettings"]]},
  "CapacityPolicy": {"fields":[["classes","classes","Load[]"],["minPoolSize","min_pool_size","int"],["windowBlocks","window_blocks","int"]]},
  "CapacityRecords": {"fields":[["policy","policy","CapacityPolicy?"],["operators","operators","OperatorClass[]"],["ledgers","ledgers","LedgerCapacity[]"]]},
  "CapacitySettings": {"fields":[["policy","policy","CapacityPolicy?"],["operators","operators","OperatorClass[]"],["ledgers","ledgers","LedgerLoad[]"]]},
  "Checkpoint": {"domain":130,"fields":[["fromHeight","from_height","long"],["lastBlock","last_block","SignedBlock"],["operators","operators","OperatorRecord[]"],["ledgers","ledgers","LedgerRecord[]"],["epochs","epochs","EpochRecord[]"],["witnessSets","witness_sets","WitnessSet[]"],["lostMembers","lost_members","LostMembers[]"],["declaredBases","declared_bases","DeclaredBase[]"],["resignedOperators","resigned_operators","int[]"],["parameters","parameters","NetworkParameters?"],["capacity","capacity","CapacityRecords?"]]},
  "Configuration": {"domain":15,"fields":[["ledger","ledger","int"],["previousEpoch","previous_epoch","int"],["epoch","epoch","int"],["operator","operator","int"],["members","members","SignedAcceptance[]"],["base","base","UpdateId?"]]},
  "DeclaredBase": {"fields":[["ledger","ledger","int"],["height","height","long"]]},
  "EndorsedBase": {"fields":[["endorsement","endorsement","Endorsement"],["signatures","signatures","NodeSignature[]"]]},
  "EndorsedConfiguration": {"fields":[["configuration","configuration","Configuration"],["endorsements","endorsements","NodeSignature[]"],["operatorSignature","operator_signature","signature?"]]},
  "Endorsement": {"domain":89,"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["base","base","UpdateId"],["handoverEpoch","handover_epoch","int"]]},
  "EpochRecord": {"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["operator","operator","int"],["operatorKey","operator_key","public_key"],["members","members","Seat[]"],["state","state","EpochRecord.State"],["registeredAt","registered_at","long"],["stoppedAt","stopped_at","long"],["drawSeed","draw_seed","hash"],["start","start","UpdateId?"],["end","end","UpdateId?"],["operatorAccount","operator_account","public_key?"],["endedAt","ended_at","long"]],"plainFieldCount":11,"formats":[1,1,1,1,1,1,1,1,1,1,1,2,2]},
  "EpochRecord.State": {"constants":["forming","registered","active","frozen","ended","cancelled"]},
  "EpochRequest": {"domain":81,"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["signer","signer","int"],["kind","kind","EpochRequest.Kind"]]},
  "EpochRequest.Kind": {"constants":["resign","renew"]},
  "ExtractPage": {"domain":131,"fields":[["ledger","ledger","int"],["fromHeight","from_height","long"],["extracts","extracts","BlockExtract[]"]]},
  "FeeChange": {"fields":[["announcedAt","announced_at","long"],["effectiveAt","effective_at","long"],["fee","fee","long"]]},
  "FeeSchedule": {"fields":[["openingFee","opening_fee","long"],["changes","changes","FeeChange[]"]]},
  "FraudVerdict": {"domain":13,"fields":[["invalidUpdate","invalid_update","UpdateId"],["isProposerOnly","is_proposer_only","boolean"]],"plainFieldCount":1,"formats":[1,2]},
  "LedgerCapacity": {"fields":[["ledger","ledger","int"],["peakLoad","peak_load","Load"],["seatClass","seat_class","int"],["relocating","relocating","boolean"]]},
  "LedgerHolder": {"fields":[["ledger","ledger","int"],["node","node","int"]]},
  "LedgerLoad": {"fields":[["ledger","ledger","int"],["load","load","Load"]]},
  "LedgerRecord": {"fields":[["id","id","int"],["fee","fee","long"],["minimumHeadroom","minimum_headroom","long"],["quorumSize","quorum_size","int"],["createdAt","created_at","long"],["currentEpoch","current_epoch","int"],["pendingEpoch","pending_epoch","int"],["nextEpoch","next_epoch","int"],["stake","stake","long"],["vault","vault","Vault"],["takeover","takeover","Takeover?"],["vacancy","vacancy","Vacancy?"],["removals","removals","Removal[]"],["heldStakes","held_stakes","StakeRecord[]"],["feeChanges","fee_changes","FeeChange[]"]],"plainFieldCount":11,"formats":[1,1,1,1,1,1,1,1,1,1,1,2,2,2,4]},
  "LiquidityTopUp": {"domain":85,"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["amount","amount","long"],["chainHeight","chain_height","long"]]},
  "Load": {"fields":[["entryRate","entry_rate","long"],["entryCount","entry_count","long"]]},
  "LoadReport": {"domain":161,"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["member","member","int"],["chainHeight","chain_height","long"],["load","load","Load"]]},
  "LossDeclaration": {"domain":90,"fields":[["operators","operators","int[]"],["recoveredOperators","recovered_operators","int[]"],["ledger","ledger","int?"],["withheld","withheld","boolean"],["forced","forced","boolean"],["chainHeight","chain_height","long"],["ignoredNodes","ignored_nodes","int[]"],["preferredUpdates","preferred_updates","UpdateId[]"],["otherHolders","other_holders","LedgerHolder[]"]],"plainFieldCount":6,"formats":[1,1,1,1,1,1,5,5,5]},
  "LostMembers": {"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["members","members","int[]"],["recovery","recovery","Recovery?"]],"plainFieldCount":3,"formats":[1,1,1,5]},
  "MemberPresence": {"domain":83,"fields":[["operator","operator","int"],["chainHeight","chain_height","long"]]},
  "NetworkDescriptor": {"fields":[["version","version","int"],["networkId","network_id","hash"],["chainKey","chain_key","public_key"],["chainUrl","chain_url","string"],["blockIntervalMs","block_interval_ms","int"],["certificateAuthority","certificate_authority","string?"]],"plainFieldCount":5,"formats":[1,1,1,1,1,2]},
  "NetworkParameters": {"fields":[["silenceBlocks","silence_blocks","int"],["disputeBlocks","dispute_blocks","int"],["registrationFee","registration_fee","long"],["openingFee","opening_fee","long"],["auditors","auditors","public_key[]"]]},
  "NodeConsent": {"domain":87,"fields":[["account","account","public_key"]]},
  "OperatorClass": {"fields":[["key","key","public_key"],["capacityClass","capacity_class","int"]]},
  "OperatorRecord": {"fields":[["id","id","int"],["key","key","public_key"],["peerAddress","peer_address","string"],["apiUrl","api_url","string"],["convicted","convicted","boolean"],["stakedLedgerCount","staked_ledger_count","int"],["seatCount","seat_count","int"],["account","account","public_key?"],["absent","absent","boolean"]],"plainFieldCount":7,"formats":[1,1,1,1,1,1,1,2,2]},
  "OrderRequest": {"domain":86,"fields":[["account","account","public_key"],["id","id","uuid"],["expiry","expiry","long"],["instruction","instruction","AccountOrder.Instruction"]]},
  "PayoutApproval": {"domain":84,"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["entryHash","entry_hash","hash"]]},
  "Presence": {"domain":16,"fields":[["ledger","ledger","int"],["epoch","epoch","int"]]},
  "Recovery": {"fields":[["startedAt","started_at","long"],["floor","floor","UpdateId"],["ignoredNodes","ignored_nodes","int[]"],["preferredUpdates","preferred_updates","hash[]"],["otherHolders","other_holders","int[]"]]},
  "Removal": {"fields":[["member","member","int"],["requestedAt","requested_at","long"],["deadline","deadline","long"]]},
  "RepairApproval": {"domain":151,"fields":[["ledger","ledger","int"],["voidHead","void_head","VoidHead"],["chainHeight","chain_height","long"]]},
  "Report": {"domain":12,"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["member","member","int"],["proof","proof","QuorumProof?"],["hashes","hashes","hash[]"],["handover","handover","Header?"],["verdict","verdict","Verdict"],["invalidUpdate","invalid_update","UpdateId?"],["notVoting","not_voting","int[]"],["recovered","recovered","boolean"],["secret","secret","hash?"]]},
  "RevealedSecret": {"fields":[["member","member","int"],["secret","secret","hash"]]},
  "Seat": {"fields":[["operator","operator","int"],["key","key","public_key"],["commitment","commitment","hash"]]},
  "SeatAcceptance": {"domain":14,"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["operator","operator","int"],["commitment","commitment","hash"]]},
  "SelectedBase": {"domain":98,"fields":[["base","base","UpdateId"],["chainHeight","chain_height","long"]]},
  "SignedAcceptance": {"fields":[["acceptance","acceptance","SeatAcceptance"],["signature","signature","signature"]]},
  "SignedAccusation": {"fields":[["accusation","accusation","Accusation"],["signature","signature","signature"]]},
  "SignedBlock": {"fields":[["block","block","Block"],["signature","signature","signature"]]},
  "SignedCheckpoint": {"fields":[["checkpoint","checkpoint","Checkpoint"],["signature","signature","signature"]]},
  "SignedExtractPage": {"fields":[["page","page","ExtractPage"],["signature","signature","signature"]]},
  "SignedLoadReport": {"fields":[["report","report","LoadReport"],["signature","signature","signature"]]},
  "SignedReport": {"fields":[["report","report","Report"],["signature","signature","signature"]]},
  "SignedSelection": {"fields":[["selection","selection","SelectedBase"],["member","member","int"],["signature","signature","signature"]]},
  "StakeEvent": {"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["operator","operator","int"],["kind","kind","StakeEvent.Kind"],["amount","amount","long"]]},
  "StakeEvent.Kind": {"constants":["posted","seized","forfeited","awarded","returned"]},
  "StakeRecord": {"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["operator","operator","int"],["amount","amount","long"],["status","status","StakeRecord.Status"],["deadline","deadline","long"]]},
  "StakeRecord.Status": {"constants":["seized","unbonding","redeemed","posted"]},
  "Succession": {"domain":82,"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["operator","operator","int"],["accepts","accepts","boolean"]]},
  "Takeover": {"fields":[["frozenAt","frozen_at","long"],["reporters","reporters","int[]"],["highestHeight","highest_height","long"],["outcome","outcome","TakeoverOutcome?"]]},
  "TakeoverOutcome": {"fields":[["closedAt","closed_at","long"],["base","base","UpdateId"],["verdict","verdict","Verdict"],["seed","seed","hash"],["ranking","ranking","int[]"],["retainedMembers","retained_members","int[]"],["baseSource","base_source","TakeoverOutcome.BaseSource"]],"plainFieldCount":6,"formats":[1,1,1,1,1,1,4]},
  "TakeoverOutcome.BaseSource": {"constants":["timeout","endorsements","all_reports","declaration"]},
  "Transaction": {"variants":[[1,"order","Transaction.Order"],[2,"anchor","Transaction.Anchor"],[3,"withdrawal","Transaction.Withdrawal"],[4,"equivocation","Transaction.Equivocation"],[5,"invalid_update","Transaction.InvalidUpdate"],[6,"freeze","Transaction.Freeze"],[7,"add_certificate","Transaction.AddCertificate"],[8,"claim","Transaction.Claim"],[9,"rotation","Transaction.Rotation"],[10,"accept_seat","Transaction.AcceptSeat"],[11,"redeem","Transaction.Redeem"],[12,"accuse","Transaction.Accuse"],[13,"request_epoch","Transaction.RequestEpoch"],[14,"succeed","Transaction.Succeed"],[15,"accept_seats","Transaction.AcceptSeats"],[16,"reveal","Transaction.Reveal"],[17,"prove_presence","Transaction.ProvePresence"],[18,"approve_payout","Transaction.ApprovePayout"],[19,"top_up","Transaction.TopUp"],[20,"submit_order","Transaction.SubmitOrder"],[21,"declare_lost","Transaction.DeclareLost"],[22,"declare_base","Transaction.DeclareBase"],[23,"approve_repair","Transaction.ApproveRepair"],[24,"set_capacity","Transaction.SetCapacity"],[25,"report_load","Transaction.ReportLoad"],[30,"select_base","Transaction.SelectBase"]]},
  "Transaction.AcceptSeat": {"fields":[["acceptance","acceptance","SignedAcceptance"]]},
  "Transaction.AcceptSeats": {"fields":[["acceptances","acceptances","SignedAcceptance[]"]]},
  "Transaction.Accuse": {"fields":[["accusations","accusations","SignedAccusation[]"]]},
  "Transaction.AddCertificate": {"fields":[["certificate","certificate","QuorumProof.Certificate"]]},
  "Transaction.Anchor": {"fields":[["certificate","certificate","QuorumProof.Certificate"]]},
  "Transaction.ApprovePayout": {"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["entry","entry","Result"],["approvals","approvals","NodeSignature[]"]]},
  "Transaction.ApproveRepair": {"fields":[["approval","approval","RepairApproval"],["signature","signature","signature"]]},
  "Transaction.Claim": {"fields":[["reports","reports","SignedReport[]"],["configuration","configuration","EndorsedConfiguration"]]},
  "Transaction.DeclareBase": {"fields":[["declaration","declaration","BaseDeclaration"],["proof","proof","HeaderProof?"],["signature","signature","signature"],["selections","selections","SignedSelection[]"]],"plainFieldCount":3,"formats":[1,1,1,5]},
  "Transaction.DeclareLost": {"fields":[["declaration","declaration","LossDeclaration"],["signature","signature","signature"]]},
  "Transaction.Equivocation": {"fields":[["first","first","SignedAttestation"],["second","second","SignedAttestation"]]},
  "Transaction.Freeze": {"fields":[["reports","reports","SignedReport[]"],["endorsedBase","endorsed_base","EndorsedBase?"]],"plainFieldCount":1,"formats":[1,4]},
  "Transaction.InvalidUpdate": {"fields":[["verdict","verdict","FraudVerdict"],["verdicts","verdicts","NodeSignature[]"],["attestations","attestations","SignedAttestation[]"]]},
  "Transaction.Order": {"fields":[["order","order","AccountOrder"],["signature","signature","signature"]]},
  "Transaction.ProvePresence": {"fields":[["presence","presence","MemberPresence"],["signature","signature","signature"]]},
  "Transaction.Redeem": {"fields":[["presence","presence","Presence"],["signature","signature","signature"]]},
  "Transaction.ReportLoad": {"fields":[["reports","reports","SignedLoadReport[]"]]},
  "Transaction.RequestEpoch": {"fields":[["request","request","EpochRequest"],["signature","signature","signature"]]},
  "Transaction.Reveal": {"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["secrets","secrets","RevealedSecret[]"]]},
  "Transaction.Rotation": {"fields":[["configuration","configuration","EndorsedConfiguration"]]},
  "Transaction.SelectBase": {"fields":[["selections","selections","SignedSelection[]"]]},
  "Transaction.SetCapacity": {"fields":[["change","change","CapacityChange"],["signature","signature","signature"]]},
  "Transaction.SubmitOrder": {"fields":[["order","order","OrderRequest"],["signature","signature","signature"]]},
  "Transaction.Succeed": {"fields":[["succession","succession","Succession"],["signature","signature","signature"]]},
  "Transaction.TopUp": {"fields":[["topUp","top_up","LiquidityTopUp"],["signature","signature","signature"]]},
  "Transaction.Withdrawal": {"fields":[["proof","proof","ResultProof"]]},
  "Vacancy": {"fields":[["cause","cause","Vacancy.Cause"],["epoch","epoch","int"],["vacatedAt","vacated_at","long"],["revealers","revealers","int[]"],["rankedAt","ranked_at","long"],["ranking","ranking","int[]"],["passed","passed","int[]"],["successor","successor","int"]]},
  "Vacancy.Cause": {"constants":["resignation","silence","censorship","fraud"]},
  "Vault": {"fields":[["balance","balance","long"],["paidToPool","paid_to_pool","long"],["drawnFromPool","drawn_from_pool","long"],["withdrawn","withdrawn","long"],["anchoredHeight","anchored_height","long"]]},
  "VaultEvent": {"fields":[["ledger","ledger","int"],["kind","kind","VaultEvent.Kind"],["amount","amount","long"],["account","account","public_key?"],["wallet","wallet","public_key?"],["orderId","order_id","uuid?"],["voidHead","void_head","VoidHead?"],["hasSurvivors","has_survivors","boolean"]],"plainFieldCount":5,"formats":[1,1,1,1,1,2,4,5]},
  "VaultEvent.Kind": {"constants":["deposit","add_liquidity","forfeit_liquidity","draw","base_declared","void_withdrawal","repair_approved"]},
  "Verdict": {"constants":["blameless","unresponsive","fraud"]},
  "VoidHead": {"fields":[["peer","peer","int"],["head","head","hash"]]},
  "WitnessSet": {"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["assignedAt","assigned_at","long"],["witnesses","witnesses","int[]"],["maxFaultyCount","max_faulty_count","int"],["writeThreshold","write_threshold","int"],["readThreshold","read_threshold","int"]]},
  "MerklePath": {"fields":[["index","index","int"],["siblings","siblings","hash[]"]]},
  "Attestation": {"domain":11,"fields":[["kind","kind","Attestation.Kind"],["update","update","UpdateId"]]},
  "Attestation.Kind": {"constants":["propose","vote","cosign","prevote"]},
  "ChannelCursor": {"domain":153,"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["peer","peer","int"],["chainHeight","chain_height","long"],["inboundSequence","inbound_sequence","long"],["inboundHead","inbound_head","hash"],["acknowledgedSequence","acknowledged_sequence","long"],["acknowledgedHead","acknowledged_head","hash"],["pendingSequence","pending_sequence","long"]],"plainFieldCount":8,"formats":[1,1,1,1,1,1,1,1,5]},
  "ChannelMessage": {"domain":7,"fields":[["sequence","sequence","long"],["acknowledged","acknowledged","long"],["payload","payload","ChannelMessage.Payload"]]},
  "ChannelMessage.Acknowledgement": {"fields":[]},
  "ChannelMessage.Credit": {"fields":[["sender","sender","public_key"],["recipient","recipient","public_key"],["id","id","uuid"],["amount","amount","long"],["memo","memo","string"],["chainHeight","chain_height","long"],["terms","terms","RequestTerms?"],["nonce","nonce","uuid?"],["endsGrant","ends_grant","boolean"]],"plainFieldCount":5,"formats":[1,1,1,1,1,2,3,4,5]},
  "ChannelMessage.KeyNotice": {"fields":[["wallet","wallet","public_key"],["signingKey","signing_key","public_key"],["replacedKeys","replaced_keys","public_key[]"],["provenMillis","proven_millis","long[]"]]},
  "ChannelMessage.Payload": {"variants":[[1,"credit","ChannelMessage.Credit"],[2,"refund","ChannelMessage.Refund"],[3,"acknowledgement","ChannelMessage.Acknowledgement"],[4,"key_notice","ChannelMessage.KeyNotice"]]},
  "ChannelMessage.Refund": {"fields":[["creditSequence","credit_sequence","long"]]},
  "Entry": {"variants":[[1,"submission","Entry.Submission"],[2,"delivery","Entry.Delivery"],[3,"acknowledge","Entry.Acknowledge"],[4,"allocation","Entry.Allocation"],[5,"pruned_delivery","Entry.PrunedDelivery"],[6,"channel_repair","Entry.ChannelRepair"]]},
  "Entry.Acknowledge": {"fields":[["source","source","int"]]},
  "Entry.Allocation": {"fields":[["wallets","wallets","Entry.OpeningBalance[]"],["salt","salt","hash?"],["recoveryKey","recovery_key","public_key?"]],"plainFieldCount":1,"formats":[1,3,5]},
  "Entry.ChannelRepair": {"fields":[["peer","peer","int"],["step","step","RepairStep"]]},
  "Entry.Delivery": {"fields":[["messages","messages","ChannelMessage[]"],["proof","proof","ResultProof"],["laterMessages","later_messages","hash[]"]],"plainFieldCount":2,"formats":[1,1,2]},
  "Entry.OpeningBalance": {"fields":[["key","key","public_key"],["balance","balance","long"]]},
  "Entry.PrunedDelivery": {"fields":[["source","source","int"],["messages","messages","ChannelMessage[]"]]},
  "Entry.Submission": {"fields":[["request","request","SignedRequest"]]},
  "EntryCommitment": {"domain":61,"fields":[["linkHash","link_hash","hash"]]},
  "ExecutedUpdate": {"fields":[["update","update","Update"],["results","results","Result[]"]]},
  "FeedLink": {"domain":181,"fields":[["previous","previous","hash"],["wallet","wallet","public_key"],["sequence","sequence","long"],["entryHash","entry_hash","hash"]]},
  "FeedState": {"domain":180,"fields":[["key","key","public_key"],["sequence","sequence","long"],["head","head","hash"]]},
  "Header": {"domain":8,"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["height","height","long"],["parent","parent","hash"],["chainHeight","chain_height","long"],["bodyHash","body_hash","hash"],["resultsRoot","results_root","hash"],["stateRoot","state_root","hash"],["readsRoot","reads_root","hash"],["totals","totals","Totals"],["handoverEpoch","handover_epoch","int"],["timeMillis","time_millis","long"]],"plainFieldCount":11,"formats":[1,1,1,1,1,1,1,1,1,1,1,2]},
  "HeaderProof": {"fields":[["ancestors","ancestors","Header[]"],["certificate","certificate","QuorumProof.Certificate"]]},
  "NodeSignature": {"fields":[["signer","signer","int"],["signature","signature","signature"]]},
  "QuorumProof": {"variants":[[1,"lock","QuorumProof.Lock"],[2,"certificate","QuorumProof.Certificate"]]},
  "QuorumProof.Certificate": {"fields":[["header","header","Header"],["signatures","signatures","NodeSignature[]"]]},
  "QuorumProof.Lock": {"fields":[["header","header","Header"],["signatures","signatures","NodeSignature[]"]]},
  "ReadNonce": {"domain":9,"fields":[["value","value","uuid"]]},
  "Receipt": {"fields":[["version","version","int"],["debit","debit","ResultProof"],["credit","credit","ResultProof"]]},
  "RepairStep": {"variants":[[1,"cursor","RepairStep.Cursor"],[2,"checkpoint","RepairStep.Checkpoint"],[3,"messages","RepairStep.Messages"]]},
  "RepairStep.Checkpoint": {"fields":[["isSent","is_sent","boolean"],["head","head","hash"],["messageHashes","message_hashes","hash[]"]]},
  "RepairStep.Cursor": {"fields":[["cursor","cursor","ChannelCursor"],["signatures","signatures","NodeSignature[]"],["voidHead","void_head","ResultProof?"],["laterMessages","later_messages","hash[]"]]},
  "RepairStep.Messages": {"fields":[["sent","sent","ChannelMessage[]"],["received","received","ChannelMessage[]"]]},
  "Result": {"variants":[[1,"wallet_entry","Result.WalletEntry"],[2,"rejection","Result.Rejection"],[3,"refusal","Result.Refusal"],[4,"channel_head","Result.ChannelHead"],[5,"redacted_entry","Result.RedactedEntry"],[6,"request_payment","Result.RequestPayment"],[7,"row_outcomes","Result.RowOutcomes"],[8,"grant_outcome","Result.GrantOutcome"],[9,"request_nonce","Result.RequestNonce"],[10,"sent_key_notice","Result.SentKeyNotice"],[11,"key_succession","Result.KeySuccession"],[20,"feed_segment","Result.FeedSegment"]]},
  "Result.ChannelHead": {"domain":6,"fields":[["destination","destination","int"],["sequence","sequence","long"],["head","head","hash"]]},
  "Result.FeedSegment": {"domain":183,"fields":[["state","state","FeedState"],["previous","previous","hash"],["resultIndexes","result_indexes","int[]"]]},
  "Result.GrantOutcome": {"domain":173,"fields":[["request","request","Request"]]},
  "Result.KeySuccession": {"domain":177,"fields":[["wallet","wallet","Address"],["signingKey","signing_key","public_key"],["replacedKeys","replaced_keys","public_key[]"],["provenMillis","proven_millis","long[]"]]},
  "Result.Posting": {"variants":[[1,"wallet_entry","Result.WalletEntry"],[5,"redacted_entry","Result.RedactedEntry"]]},
  "Result.RedactedEntry": {"domain":60,"fields":[["wallet","wallet","public_key"],["chainHeight","chain_height","long"],["timeMillis","time_millis","long"],["type","type","EntryType"],["amount","amount","long"],["fee","fee","long"],["id","id","uuid"],["counterparty","counterparty","Address?"],["channelSequence","channel_sequence","long"],["memo","memo","string"],["commitment","commitment","hash"]]},
  "Result.Refusal": {"domain":5,"fields":[["source","source","int"],["channelSequence","channel_sequence","long"],["reason","reason","Reason"]]},
  "Result.Rejection": {"domain":4,"fields":[["request","request","Request"],["reason","reason","Reason"]]},
  "Result.RequestNonce": {"domain":97,"fields":[["nonce","nonce","uuid"]]},
  "Result.RequestPayment": {"domain":71,"fields":[["wallet","wallet","public_key"],["requestId","request_id","uuid"],["payer","payer","Address"],["paymentId","payment_id","uuid"]]},
  "Result.RowOutcome": {"fields":[["reason","reason","Reason?"],["channelSequence","channel_sequence","long"]]},
  "Result.RowOutcomes": {"domain":92,"fields":[["request","request","Request"],["rows","rows","Result.RowOutcome[]"]]},
  "Result.SentKeyNotice": {"domain":176,"fields":[["request","request","Request"],["notice","notice","ChannelMessage.KeyNotice"]]},
  "Result.WalletEntry": {"domain":3,"fields":[["wallet","wallet","public_key"],["sequence","sequence","long"],["previous","previous","hash"],["chainHeight","chain_height","long"],["type","type","EntryType"],["amount","amount","long"],["fee","fee","long"],["balance","balance","long"],["id","id","uuid"],["counterparty","counterparty","Address?"],["channelSequence","channel_sequence","long"],["memo","memo","string"],["timeMillis","time_millis","long"],["salt","salt","uuid?"]],"plainFieldCount":12,"formats":[1,1,1,1,1,1,1,1,1,1,1,1,2,2]},
  "ResultProof": {"fields":[["result","result","Result"],["path","path","MerklePath"],["header","header","HeaderProof"]]},
  "RunningTotals": {"domain":96,"fields":[["creditedAmount","credited_amount","long"],["earnings","earnings","RunningTotals.Earnings[]"]]},
  "RunningTotals.Earnings": {"fields":[["operator","operator","int"],["amount","amount","long"]]},
  "RunningTotals.Proof": {"fields":[["totals","totals","RunningTotals"],["path","path","MerklePath"]]},
  "SignedAttestation": {"fields":[["attestation","attestation","Attestation"],["signer","signer","int"],["signature","signature","signature"]]},
  "Thresholds": {"fields":[["memberCount","member_count","int"],["majority","majority","int"],["voteThreshold","vote_threshold","int"],["agreementThreshold","agreement_threshold","int"]]},
  "Totals": {"fields":[["balances","balances","long"],["pendingOutbound","pending_outbound","long"],["reserves","reserves","long"],["netPosition","net_position","long"],["paidToPool","paid_to_pool","long"],["drawnFromPool","drawn_from_pool","long"],["withdrawn","withdrawn","long"]]},
  "Update": {"fields":[["header","header","Header"],["signature","signature","signature"],["body","body","UpdateBody"]]},
  "UpdateBody": {"domain":10,"fields":[["entries","entries","Entry[]"],["nonces","nonces","ReadNonce[]"],["salt","salt","hash?"],["upgradeFormat","upgrade_format","int"],["blockHash","block_hash","hash?"],["evidenceHash","evidence_hash","hash?"]],"plainFieldCount":2,"formats":[1,1,2,3,4,4]},
  "UpdateEvidence": {"domain":91,"fields":[["proofs","proofs","UpdateEvidence.DeliveryProof[]"],["nonces","nonces","ReadNonce[]"]]},
  "UpdateEvidence.DeliveryProof": {"fields":[["proof","proof","ResultProof"],["laterMessages","later_messages","hash[]"]]},
  "UpdateId": {"fields":[["ledger","ledger","int"],["epoch","epoch","int"],["height","height","long"],["hash","hash","hash"]]},
  "AccountAddress": {"fields":[["key","key","public_key"]]},
  "Action": {"variants":[[1,"open","Action.Open"],[2,"transfer","Action.Transfer"],[3,"withdraw","Action.Withdraw"],[4,"enroll","Action.Enroll"],[5,"release_liquidity","Action.ReleaseLiquidity"],[6,"set_signing_key","Action.SetSigningKey"],[7,"set_recovery_key","Action.SetRecoveryKey"],[8,"add_view_key","Action.AddViewKey"],[9,"remove_view_key","Action.RemoveViewKey"],[10,"cancel","Action.Cancel"],[11,"multi_transfer","Action.MultiTransfer"],[12,"create_grant","Action.CreateGrant"],[13,"end_grant","Action.EndGrant"],[14,"announce_key","Action.AnnounceKey"],[30,"add_ledger_view_key","Action.AddLedgerViewKey"]]},
  "Action.AddLedgerViewKey": {"fields":[["key","key","public_key"]]},
  "Action.AddViewKey": {"fields":[["key","key","public_key"]]},
  "Action.AnnounceKey": {"fields":[["ledger","ledger","int"]]},
  "Action.Cancel": {"fields":[]},
  "Action.CreateGrant": {"fields":[["terms","terms","GrantTerms"],["maxFee","max_fee","long"]]},
  "Action.EndGrant": {"fields":[["grantId","grant_id","uuid"]]},
  "Action.Enroll": {"fields":[["customer","customer","public_key"],["amount","amount","long"]]},
  "Action.GrantChange": {"variants":[[12,"create_grant","Action.CreateGrant"],[13,"end_grant","Action.EndGrant"],[14,"announce_key","Action.AnnounceKey"]]},
  "Action.KeyChange": {"variants":[[6,"set_signing_key","Action.SetSigningKey"],[7,"set_recovery_key","Action.SetRecoveryKey"],[8,"add_view_key","Action.AddViewKey"],[9,"remove_view_key","Action.RemoveViewKey"],[30,"add_ledger_view_key","Action.AddLedgerViewKey"]]},
  "Action.MultiTransfer": {"fields":[["rows","rows","Action.Row[]"],["maxFee","max_fee","long"],["nonce","nonce","uuid"],["isAtomic","is_atomic","boolean"],["batchId","batch_id","string?"]],"plainFieldCount":4,"formats":[1,1,1,1,4]},
  "Action.Open": {"fields":[]},
  "Action.ReleaseLiquidity": {"fields":[["amount","amount","long"]]},
  "Action.RemoveViewKey": {"fields":[["key","key","public_key"]]},
  "Action.Row": {"fields":[["id","id","uuid"],["recipient","recipient","Address"],["amount","amount","long"],["memo","memo","string"]]},
  "Action.SetRecoveryKey": {"fields":[["key","key","public_key"]]},
  "Action.SetSigningKey": {"fields":[["key","key","public_key"]]},
  "Action.Transfer": {"fields":[["recipient","recipient","Address"],["amount","amount","long"],["maxFee","max_fee","long"],["memo","memo","string"],["terms","terms","RequestTerms?"]],"plainFieldCount":4,"formats":[1,1,1,1,3]},
  "Action.Withdraw": {"fields":[["account","account","public_key"],["amount","amount","long"]]},
  "Delegation": {"fields":[["sessionKey","session_key","public_key"],["expiry","expiry","long"],["signature","signature","signature"]]},
  "Delegation.Leaf": {"domain":215,"fields":[["signer","signer","public_key"],["request","request","Request"]]},
  "Delegation.Terms": {"domain":214,"fields":[["wallet","wallet","Address"],["sessionKey","session_key","public_key"],["expiry","expiry","long"]]},
  "EntryType": {"constants":["open","debit","credit","refund","deposit","withdrawal","fee","liquidity_release","signing_key_set","recovery_key_set","view_key_added","view_key_removed"]},
  "Grant": {"domain":170,"fields":[["wallet","wallet","public_key"],["id","id","uuid"],["terms","terms","GrantTerms"],["createdMillis","created_millis","long"],["feeLimit","fee_limit","long"],["periodIndex","period_index","long"],["spentAmount","spent_amount","long"],["spentFees","spent_fees","long"],["reservedFees","reserved_fees","long"]]},
  "GrantIds.ScopeInput": {"domain":171,"fields":[["wallet","wallet","public_key"],["key","key","public_key"],["grantId","grant_id","uuid"]]},
  "GrantIds.SuffixInput": {"domain":172,"fields":[["scope","scope","long"],["id","id","uuid"]]},
  "GrantTerms": {"fields":[["key","key","public_key"],["limit","limit","long"],["periodSeconds","period_seconds","long"],["maxAmount","max_amount","long"],["payee","payee","Address?"],["lifetimeSeconds","lifetime_seconds","long"],["isHold","is_hold","boolean"],["hashLock","hash_lock","hash?"]]},
  "GrantUse": {"fields":[["grantId","grant_id","uuid"],["isFinal","is_final","boolean"],["replacedKey","replaced_key","public_key?"]],"plainFieldCount":2,"formats":[1,1,5]},
  "Precondition": {"fields":[["epoch","epoch","int"],["unusedIds","unused_ids","uuid[]"]]},
  "Reason": {"constants":["insufficient_funds","fee_too_high","unknown_wallet","unknown_recipient","unknown_ledger","no_headroom","amount_overflow","already_open","not_permitted","ledger_full","expired","request_expired","already_paid","expiry_too_far","no_grant","limit_exceeded","too_many_grants"]},
  "Request": {"domain":1,"fields":[["wallet","wallet","Address"],["id","id","uuid"],["expiry","expiry","long"],["action","action","Action"],["grant","grant","GrantUse?"],["nonce","nonce","uuid?"],["precondition","precondition","Precondition?"]],"plainFieldCount":4,"formats":[1,1,1,1,4,4,5]},
  "RequestBatch": {"domain":62,"fields":[["root","root","hash"]]},
  "RequestKey": {"domain":32,"fields":[["wallet","wallet","public_key"],["id","id","uuid"]]},
  "RequestTerms": {"fields":[["expires","expires","long"],["nonce","nonce","uuid"]]},
  "RequestTerms.IdInput": {"domain":70,"fields":[["recipient","recipient","Address"],["amount","amount","long"],["reference","reference","string"],["terms","terms","RequestTerms"]]},
  "SignedRequest": {"fields":[["request","request","Request"],["signature","signature","signature"],["signer","signer","public_key?"],["batchPath","batch_path","MerklePath?"],["delegation","delegation","Delegation?"]],"plainFieldCount":2,"formats":[1,1,2,2,5]},
  "WalletKeys": {"fields":[["signingKey","signing_key","public_key"],["recoveryKey","recovery_key","public_key?"],["viewKeys","view_keys","public_key[]"]]},
  "WalletState": {"domain":2,"fields":[["key","key","public_key"],["balance","balance","long"],["sequence","sequence","long"],["head","head","hash"],["keys","keys","WalletKeys?"],["awaitsFunds","awaits_funds","boolean"]],"plainFieldCount":4,"formats":[1,1,1,1,2,2]},
};
