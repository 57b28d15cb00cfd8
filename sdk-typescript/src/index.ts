export {
  type AddressParts,
  formatAccountAddress,
  formatAddress,
  parseAccountAddress,
  parseAddress,
} from "./address.js";
export type { SimilarPayment } from "./batch-history.js";
export type {
  BatchOptions,
  BatchPayment,
  BatchReview,
  BatchRowState,
  PaymentBatch,
} from "./batch-payment.js";
export {
  BatchInUseError,
  ChangedRowError,
  ConflictError,
  ExcessiveRefundError,
  escapeControls,
  FormatError,
  InsufficientFundsError,
  InvalidRowError,
  OpenPeriodError,
  OverloadedError,
  PassphraseError,
  ProblemError,
  SimilarRowError,
  TimeoutError,
  UnexpectedRecoveryKeyError,
  UnusualFeeError,
  VerificationError,
} from "./errors.js";
export { type FeedEvent, type FeedOptions, FeedReader } from "./feed-reader.js";
export type { WalletGrants } from "./grant-reader.js";
export { type Capture, Grantee } from "./grantee.js";
export { mayBeInScope, type NewGrant, type NewHold, type OpenGrant } from "./grants.js";
export type { HistoryPage } from "./history-reader.js";
export { HttpTransport } from "./http.js";
export { computeBatchUuid, computeRefundId, createRequestId, deriveId } from "./ids.js";
export { decodeJson, formatJson, parseJson } from "./json.js";
export {
  createGrantKey,
  createKey,
  createKeyForWallet,
  createKeysForNewWallet,
  decryptKeyFile,
  encryptKeyFile,
  formatKeyFile,
  getKeyAddress,
  getKeyInfo,
  inspectKeyFile,
  type KeyInfo,
  type KeyRole,
  parseKeyFile,
  type WalletKey,
} from "./keys.js";
export {
  type ClientOptions,
  type HeadOptions,
  type LedgerListing,
  NetworkClient,
} from "./network-client.js";
export { isAllowedNodeUrl } from "./node-urls.js";
export type { EntryOrigin, StatementRow } from "./origin-resolver.js";
export type { RequestResult } from "./outcome-reader.js";
export { isUnusualFee, MAX_AMOUNT, MAX_MEMO_BYTES, type Payment } from "./payment-fields.js";
export {
  createPaymentRequest,
  formatPaymentUri,
  formatQrCodeSvg,
  type PaymentRequest,
  parsePaymentUri,
} from "./payment-request.js";
export type { RefundList, SentRefund } from "./refunds.js";
export type * from "./schema.generated.js";
export type { StatementOptions, WalletStatement } from "./statement-reader.js";
export type { CallOptions } from "./timeouts.js";
export {
  getBalanceChange,
  type Posting,
  type VerifiedPayment,
  type WalletEntry,
} from "./verification.js";
export {
  type OpenOptions,
  type Refund,
  type RotationOptions,
  type SendOptions,
  Wallet,
  type Withdrawal,
} from "./wallet.js";
export {
  type FollowOptions,
  type HistoryOptions,
  WalletReader,
} from "./wallet-reader.js";
