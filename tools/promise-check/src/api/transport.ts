import { formatAddress } from "./encoding.js";
import type { Answer, Call } from "./types.js";

function getRoute(ledger: number, call: Call): { path: string; query?: object; body?: object } {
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
  ledger: number,
  call: Call,
  escalate: boolean,
  signal: AbortSignal,
): Promise<Answer> {
  if (exchangeCount++ % 2 === 0) {
    const response = await fetch(`${url}/v1/batch`, {
      ...createPost({ calls: [{ ledger, escalate, call }] }),
      signal,
    });
    const document = await response.json();
    return response.ok ? document.answer : { ...document, kind: "problem" };
  }
  const { path, query, body } = getRoute(ledger, call);
  const parameters = new URLSearchParams({ ...query, escalate: String(escalate) });
  const response = await fetch(`${url}${path}?${parameters}`, {
    ...(body && createPost(body)),
    signal,
  });
  const document = await response.json();
  if (response.ok) return { kind: call.kind === "read" ? "wallet_page" : "outcome", ...document };
  return document.outcome
    ? { kind: "outcome", ...document.outcome }
    : { ...document, kind: "problem" };
}
