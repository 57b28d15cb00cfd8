// A follower of one view key's feed on every ledger, as in docs/feed.md.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import type { LedgerClient } from "./api/client.js";
import { hashEntry } from "./api/encoding.js";
import type { Signer } from "./api/signatures.js";
import type { Answer, WalletEntry } from "./api/types.js";
import { signRequest, type Wallet } from "./requests.js";
import { requireValue, type SeededRandom } from "./support.js";

export class FeedFollower {
  constructor(
    private readonly client: LedgerClient,
    private readonly random: SeededRandom,
    private readonly viewSigner: Signer,
  ) {
    client.signers.set(viewSigner.key, viewSigner);
  }

  async addViewKey({ address, ledger, signer }: Wallet): Promise<void> {
    const { client } = this;
    const id = randomUUID();
    const request = signRequest(signer, {
      wallet: address,
      id,
      expiry: String(client.chain.getHeight() + 30),
      action: { kind: "add_view_key", key: this.viewSigner.key },
    });
    await client.sendCall(ledger, { kind: "submit", request }, (answer) => {
      if (answer.kind !== "outcome") return undefined;
      client.verifier.verifyResult(ledger, answer.proof);
      const { result } = answer.proof;
      assert.ok("type" in result && result.id === id, `result is not the entry of request ${id}`);
      return result;
    });
    client.record.viewKeyRequests.set(address, id);
  }

  /** Follows the ledger's feed, and at times resumes an earlier cursor at any participant. */
  async followFeed(ledger: number, isStopped: () => boolean): Promise<void> {
    const { client, random } = this;
    const entries: WalletEntry[] = [];
    client.record.feeds.set(ledger, entries);
    while (!isStopped()) {
      await this.readToHead(ledger, entries);
      const leader = client.leaders.getLeader(ledger);
      entries.push(...(await this.readPageOnce(ledger, leader, entries.length, true)));
      const participant = random.drawItem(client.chain.listParticipants(ledger));
      const cursor = Math.floor(random.drawBetween(0, entries.length));
      if (random.drawFraction() < 0.25) await this.readPageOnce(ledger, participant, cursor, false);
      await sleep(random.drawBetween(0, client.record.blockIntervalMs / 2));
    }
  }

  /** Completes each followed feed, and reads it again from its start. */
  async readFinalFeeds(): Promise<void> {
    const { record } = this.client;
    await Promise.all(
      [...record.feeds].map(async ([ledger, entries]) => {
        await this.readToHead(ledger, entries);
        await this.readToHead(ledger, []);
        record.completeFeeds.add(ledger);
      }),
    );
  }

  /** Appends to `entries` until they reach the head of a linearizable read. */
  private async readToHead(ledger: number, entries: WalletEntry[]): Promise<void> {
    const { client } = this;
    const { key } = this.viewSigner;
    const headCall = { kind: "get_feed_head", key, nonce: randomUUID() } as const;
    const startMs = performance.now();
    const state = await client.sendCall(ledger, headCall, (answer) => {
      if (answer.kind === "problem") return undefined;
      assert.ok(answer.kind === "feed_head", `answer of kind ${answer.kind}`);
      client.verifier.verifyFeedHead(ledger, headCall, answer);
      return answer.state;
    });
    client.record.feedHeads.push({ ledger, startMs, endMs: performance.now(), state });
    while (entries.length < Number(state.sequence)) {
      const cursor = entries.length;
      const call = { kind: "get_feed_page", key, after: String(cursor), waits: false } as const;
      entries.push(
        ...(await client.sendCall(ledger, call, (answer) =>
          this.acceptPage(ledger, cursor, answer),
        )),
      );
    }
  }

  private async readPageOnce(
    ledger: number,
    node: number,
    cursor: number,
    waits: boolean,
  ): Promise<WalletEntry[]> {
    const { client } = this;
    const { key } = this.viewSigner;
    const answer = await client.sendOnce(node, {
      ledger,
      call: { kind: "get_feed_page", key, after: String(cursor), waits },
      escalate: !waits,
      credential: client.getReaderCredential(key, ledger, node),
    });
    try {
      return (answer && this.acceptPage(ledger, cursor, answer)) ?? [];
    } catch (error) {
      client.recordInvalidAnswer(node, `get_feed_page on ledger ${ledger}`, error);
      return [];
    }
  }

  /** Records and returns the entries after `cursor`. The key is never revoked, so none is withheld. */
  private acceptPage(ledger: number, cursor: number, answer: Answer): WalletEntry[] | undefined {
    if (answer.kind === "problem") return undefined;
    assert.ok(answer.kind === "feed_page", `answer of kind ${answer.kind}`);
    const { record, verifier } = this.client;
    const entries = verifier
      .verifyFeedPage(ledger, this.viewSigner.key, cursor, answer)
      .map((item) => requireValue(item.entry, "entry of a wallet that has not revoked the key"));
    record.feedPages.push({ ledger, cursor, entryHashes: entries.map(hashEntry) });
    return entries;
  }
}
