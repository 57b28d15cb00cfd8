// Questions to single members, whose answers come from their own index and archive.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import type { LedgerClient } from "./api/client.js";
import { hashRecord, parseAddress } from "./api/encoding.js";
import { isSignatureValid } from "./api/signatures.js";
import type { Answer, Call } from "./api/types.js";
import type { SeededRandom } from "./support.js";

const SAMPLED_ID_COUNT = 32;

/** `verify` gets any answer but a problem, and throws if it is invalid. */
async function queryMember(
  client: LedgerClient,
  random: SeededRandom,
  address: string,
  call: Call,
  verify: (answer: Answer, member: { operator: number; key: string }) => void,
): Promise<void> {
  const { ledger, key } = parseAddress(address);
  const member = random.drawItem(client.chain.getCurrentEpoch(ledger).members);
  const credential = client.getReaderCredential(key, ledger, member.operator);
  const answer = await client.sendOnce(member.operator, {
    ledger,
    call,
    escalate: true,
    credential,
  });
  try {
    if (answer && answer.kind !== "problem") verify(answer, member);
  } catch (error) {
    client.recordInvalidAnswer(member.operator, `${call.kind} on ledger ${ledger}`, error);
  }
}

export function queryAbsence(
  client: LedgerClient,
  random: SeededRandom,
  address: string,
  ids: string[],
): Promise<void> {
  const call: Call = { kind: "get_absence", wallet: parseAddress(address).key, ids };
  return queryMember(client, random, address, call, (answer, { operator, key }) => {
    assert.ok(answer.kind === "signed_statement", `answer of kind ${answer.kind}`);
    const { statement, signature } = answer;
    const hash = hashRecord("Statement", statement);
    assert.ok(
      statement.wallet === address &&
        isSignatureValid(client.chain.network.network_id, key, hash, signature.signature),
      "statement of another wallet, or with an invalid signature",
    );
    const chainHeight = Number(statement.chain_height);
    client.record.absences.push({ node: operator, address, chainHeight, ids: statement.ids });
  });
}

/** Asks for a sample of the wallet's used ids, and for a history page of any age. */
export async function queryOldResults(
  client: LedgerClient,
  random: SeededRandom,
  address: string,
): Promise<void> {
  const used = client.record.requests.filter(
    ({ request, outcomes }) => request.wallet === address && outcomes.length > 0,
  );
  if (used.length === 0) return;
  const ids = Array.from({ length: SAMPLED_ID_COUNT }, () => random.drawItem(used).request.id);
  await queryAbsence(client, random, address, [...new Set(ids), randomUUID()]);
  const { ledger, key } = parseAddress(address);
  const after = String(Math.floor(random.drawBetween(0, client.knownSequences.get(address) ?? 0)));
  const read = { kind: "read", wallet: key, nonce: randomUUID(), after, limit: 10 } as const;
  await queryMember(client, random, address, read, (answer) => {
    assert.ok(answer.kind === "wallet_page", `answer of kind ${answer.kind}`);
    client.verifier.verifyPage(ledger, read, answer);
  });
}
