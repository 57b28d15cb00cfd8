// A caller may modify an argument once the call has returned, so a call copies what it reads later.
import { copyBytes } from "@noble/curves/utils.js";
import type { KeyInfo, WalletKey } from "./keys.js";
import type { Payment } from "./payment-fields.js";
import type { CallOptions } from "./timeouts.js";

/** Returns a shallow copy of the own properties, and of those in `names` even if they are inherited. */
export function copyProperties<T extends object>(value: T, names: string[]): T {
  const entries = names
    .filter((name) => name in Object(value))
    .map((name) => [name, value[name as keyof T]]);
  return { ...value, ...Object.fromEntries(entries) };
}

export function copyOptions<T extends CallOptions>(options: T): T {
  return copyProperties(options, ["timeoutMs", "signal", "onSigned"]);
}

export function copyPayment(payment: Payment): Payment {
  return copyProperties(payment, ["id", "to", "amount", "memo", "maxFee"]);
}

export function copyKey<T extends WalletKey | KeyInfo>(key: T): T {
  const copy = copyProperties(key, [
    "ledger",
    "walletKey",
    "role",
    "grantId",
    "address",
    "publicKey",
  ]);
  return "seed" in key ? { ...copy, seed: copyBytes(key.seed) } : copy;
}
