import { createAuthorizationHeaders } from "./credentials.js";
import { formatAddress } from "./encoding.js";
import type { Answer, Call, LedgerCall } from "./types.js";

/** A route's answer has no `kind`. The other routes answer an outcome. */
const ANSWER_KINDS: Partial<Record<Call["kind"], Answer["kind"]>> = {
  read: "wallet_page",
  get_feed_head: "feed_head",
  get_feed_page: "feed_page",
};

/** Returns undefined for a call that only `/v1/batch` carries. */
function getRoute(
  ledger: number,
  call: Call,
): { path: string; query?: object; body?: object } | undefined {
  switch (call.kind) {
    case "submit":
      return { path: `/v1/ledgers/${ledger}/requests`, body: call.request };
    case "get_outcome":
      return { path: `/v1/wallets/${formatAddress(ledger, call.wallet)}/requests/${call.id}` };
    case "get_credit":
      return { path: `/v1/ledgers/${ledger}/channels/${call.source}/${call.channel_sequence}` };
    case "read": {
      const { nonce, after, limit } = call;
      const walletPath = `/v1/wallets/${formatAddress(ledger, call.wallet)}`;
      return limit === 0
        ? { path: `${walletPath}/balance`, query: { nonce } }
        : { path: `${walletPath}/history`, query: { nonce, after, limit } };
    }
    case "get_feed_head":
      return { path: `/v1/ledgers/${ledger}/feeds/${call.key}/head`, query: { nonce: call.nonce } };
    case "get_feed_page":
      return {
        path: `/v1/ledgers/${ledger}/feeds/${call.key}`,
        query: { after: call.after, wait: call.waits },
      };
    default:
      return undefined;
  }
}

function createPost(body: object): RequestInit {
  return {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
  };
}

let exchangeCount = 0;

/** Makes one exchange, alternately through the call's own route and through `/v1/batch`. */
export async function exchangeCall(
  url: string,
  ledgerCall: LedgerCall,
  signal: AbortSignal,
): Promise<Answer> {
  const { ledger, call, escalate, credential } = ledgerCall;
  const route = getRoute(ledger, call);
  if (!route || exchangeCount++ % 2 === 0) {
    const response = await fetch(`${url}/v1/batch`, {
      ...createPost({ calls: [ledgerCall] }),
      signal,
    });
    const document = await response.json();
    return response.ok ? document.answer : { ...document, kind: "problem" };
  }
  const { path, query, body } = route;
  const parameters = new URLSearchParams({ ...query, escalate: String(escalate) });
  const response = await fetch(`${url}${path}?${parameters}`, {
    headers: createAuthorizationHeaders(credential),
    ...(body && createPost(body)),
    signal,
  });
  const document = await response.json();
  if (response.ok) return { kind: ANSWER_KINDS[call.kind] ?? "outcome", ...document };
  return document.outcome
    ? { kind: "outcome", ...document.outcome }
    : { ...document, kind: "problem" };
}
