export { type AddressParts, formatAddress, parseAddress } from "./address.js";
export {
  ConflictError,
  FormatError,
  ProblemError,
  TimeoutError,
  VerificationError,
} from "./errors.js";
export { HttpTransport } from "./http.js";
export { decodeJson, formatJson, parseJson } from "./json.js";
export { createKey, formatKeyFile, getKeyAddress, parseKeyFile, type WalletKey } from "./keys.js";
export { type CallOptions, type ClientOptions, NetworkClient } from "./network-client.js";
export { isAllowedNodeUrl } from "./node-urls.js";
export type * from "./schema.generated.js";
export { getBalanceChange, type VerifiedPayment, type WalletEntry } from "./verification.js";
export { type Payment, type RequestResult, Wallet, type Withdrawal } from "./wallet.js";
export {
  type FollowOptions,
  type HistoryOptions,
  type HistoryPage,
  WalletReader,
} from "./wallet-reader.js";
