// Private calls without a valid credential, all of which a node must refuse.
import { randomUUID } from "node:crypto";
import type { LedgerClient } from "./api/client.js";
import { computeGrantExpiry, createPaymentCredential, signReadGrant } from "./api/credentials.js";
import { parseAddress } from "./api/encoding.js";
import type { Signer } from "./api/signatures.js";
import type { Call, Credential } from "./api/types.js";
import type { SeededRandom } from "./support.js";

/** Asks one node for private data of a recent transfer. `stranger` is a key of no wallet. */
export async function attemptAccess(
  client: LedgerClient,
  random: SeededRandom,
  stranger: Signer,
): Promise<void> {
  const { chain, record } = client;
  const transfer = record.requests.findLast((request) => request.settlement);
  const debit = transfer?.outcomes[0]?.result;
  if (transfer?.request.action.kind !== "transfer" || !debit || !("type" in debit)) return;
  const { request } = transfer;
  const { id } = request;
  const source = parseAddress(request.wallet);
  const destination = parseAddress(transfer.request.action.recipient);
  const calls: [typeof source, Call][] = [
    [source, { kind: "read", wallet: source.key, nonce: randomUUID(), after: "0", limit: 0 }],
    [source, { kind: "read", wallet: source.key, nonce: randomUUID(), after: "0", limit: 5 }],
    [source, { kind: "watch", wallet: source.key, after: "0" }],
    [source, { kind: "get_outcome", wallet: source.key, id }],
    [source, { kind: "get_absence", wallet: source.key, ids: [id, randomUUID()] }],
    [source, { kind: "get_updates", from_height: "1" }],
    [destination, { kind: "get_incoming", wallet: destination.key, id, type: "credit" }],
    [
      destination,
      { kind: "get_credit", source: source.ledger, channel_sequence: debit.channel_sequence },
    ],
  ];
  const [{ ledger, key }, call] = random.drawItem(calls);
  const owner = client.signers.get(key);
  if (!owner) return;
  const node = random.drawItem([
    client.leaders.getLeader(ledger),
    random.drawItem(chain.listParticipants(ledger)),
  ]);
  const grant = { ledger, node, expiry: computeGrantExpiry(chain.getHeight()) };
  const credentials: Record<string, Credential | undefined> = {
    none: undefined,
    "another key": signReadGrant(stranger, grant),
    "another key's signature": { ...signReadGrant(stranger, grant), key } as Credential,
    "another node": signReadGrant(owner, { ...grant, node: node + 1 }),
    "another ledger": signReadGrant(owner, { ...grant, ledger: ledger + 1 }),
    expired: signReadGrant(owner, { ...grant, expiry: "0" }),
    "another payment": createPaymentCredential({ ...request, id: randomUUID() }),
    // These two are valid, but for other calls.
    ...(call.kind === "get_updates" && { "a wallet's key": signReadGrant(owner, grant) }),
    ...(!["get_outcome", "get_credit"].includes(call.kind) && {
      "the payment": createPaymentCredential(request),
    }),
  };
  const [name, credential] = random.drawItem(Object.entries(credentials));
  const escalate = random.drawFraction() < 0.5;
  const answer = await client.sendOnce(node, { ledger, call, escalate, credential });
  if (!answer) return;
  const refusal = answer.kind === "problem" ? answer.code : undefined;
  record.accessAttempts.push({ node, call: call.kind, credential: name, refusal });
}
