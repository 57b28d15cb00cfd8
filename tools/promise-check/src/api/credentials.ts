// The credentials of docs/api.md.
import { encodeValue, hashRecord } from "./encoding.js";
import type { Signer } from "./signatures.js";
import type { Credential, Request } from "./types.js";

export interface ReadGrant {
  ledger: number;
  node: number;
  expiry: string;
}

export function computeGrantExpiry(chainHeight: number): string {
  return String((Math.floor(chainHeight / 180) + 2) * 180);
}

export function signReadGrant(signer: Signer, grant: ReadGrant): Credential {
  const signature = signer.signHash(hashRecord("ReadGrant", grant));
  return { kind: "reader", key: signer.key, node: grant.node, expiry: grant.expiry, signature };
}

export function createPaymentCredential({ id, wallet, action }: Request): Credential {
  return { kind: "payment", token: hashRecord("PaymentToken", { id, sender: wallet, ...action }) };
}

export function createAuthorizationHeaders(credential?: Credential): Record<string, string> {
  if (!credential) return {};
  const token = Buffer.concat(encodeValue("Credential", credential)).toString("base64url");
  return { authorization: `Bearer ${token}` };
}
