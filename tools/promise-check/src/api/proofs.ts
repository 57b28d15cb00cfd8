// The verification rules of docs/client-verification.md. Each method throws if its rule is broken.
import assert from "node:assert/strict";
import type { RunRecord } from "../record.js";
import { requireValue } from "../support.js";
import type { ChainFollower } from "./chain.js";
import {
  combineHashes,
  extendFeedHead,
  hashEntry,
  hashEntryLeaf,
  hashLeaf,
  hashRecord,
} from "./encoding.js";
import { isSignatureValid } from "./signatures.js";
import type {
  FeedHead,
  FeedItem,
  FeedPage,
  Header,
  HeaderProof,
  MerklePath,
  ProvenTotals,
  ResultProof,
  WalletPage,
} from "./types.js";

/** The node has a newer block than the checker, which is no fault of the node. */
export class UnknownEpochError extends Error {}

export function getProvenHeader(proof: HeaderProof): Header {
  return proof.ancestors[0] ?? proof.certificate.header;
}

function verifyPath(leaf: string, path: MerklePath, root: string, name: string): void {
  assert.ok(
    path.index >= 0 && path.index < 2 ** path.siblings.length,
    `${name} index ${path.index}`,
  );
  const computed = path.siblings.reduce(
    (node, sibling, level) =>
      (path.index >> level) & 1 ? combineHashes(sibling, node) : combineHashes(node, sibling),
    leaf,
  );
  assert.equal(computed, root, `${name} does not lead to its root`);
}

export class ProofVerifier {
  private readonly validSignatures = new Set<string>();

  constructor(
    private readonly chain: ChainFollower,
    private readonly record: RunRecord,
  ) {}

  /**
   * Records the headers. An epoch's `end` and cancellation are deliberately not applied here: a
   * certificate that the chain voids is a lost saved update, which the durability check reports.
   */
  verifyHeader(ledger: number, proof: HeaderProof): Header {
    const { header, signatures } = proof.certificate;
    const epoch = this.chain.findEpoch(ledger, header.epoch);
    if (!epoch || epoch.state === "forming") throw new UnknownEpochError();
    const update = {
      ledger,
      epoch: header.epoch,
      height: header.height,
      hash: hashRecord("Header", header),
    };
    const isUnanimous = signatures.length === epoch.members.length;
    const kind = isUnanimous ? "prevote" : "cosign";
    const attestation = hashRecord("Attestation", { kind, update });
    const majority = Math.floor(epoch.members.length / 2) + 1;
    assert.ok(isUnanimous || signatures.length === majority, "signature count");
    if (this.validSignatures.size > 10_000) this.validSignatures.clear();
    signatures.forEach(({ signer, signature }, index) => {
      assert.ok(signer > (signatures[index - 1]?.signer ?? -1), "signers are not ascending");
      const { key } = requireValue(
        epoch.members.find((seat) => seat.operator === signer),
        `seat of signer ${signer}`,
      );
      if (this.validSignatures.has(key + attestation + signature)) return;
      assert.ok(
        isSignatureValid(this.chain.network.network_id, key, attestation, signature),
        `invalid ${kind} of ${signer}`,
      );
      this.validSignatures.add(key + attestation + signature);
    });
    const headers = [...proof.ancestors, header].map((item) => ({
      item,
      hash: hashRecord("Header", item),
    }));
    headers.forEach(({ item }, index) => {
      assert.equal(item.ledger, ledger, "header of another ledger");
      if (index > 0)
        assert.equal(item.parent, headers[index - 1]?.hash, "ancestors are not linked");
    });
    for (const { item, hash } of headers) this.record.headers.set(hash, item);
    return getProvenHeader(proof);
  }

  verifyResult(ledger: number, proof: ResultProof): void {
    const header = this.verifyHeader(ledger, proof.header);
    verifyPath(hashLeaf(proof.result), proof.path, header.results_root, "result path");
  }

  verifyFeedHead(ledger: number, call: { key: string; nonce: string }, head: FeedHead): void {
    const header = this.verifyHeader(ledger, head.header);
    assert.equal(head.state.key, call.key, "state of another feed");
    verifyPath(
      hashRecord("FeedState", head.state),
      head.state_path,
      header.state_root,
      "state path",
    );
    const nonceLeaf = hashRecord("ReadNonce", { value: call.nonce });
    verifyPath(nonceLeaf, head.nonce_path, header.reads_root, "nonce path");
  }

  /** Returns the items after `cursor`. */
  verifyFeedPage(ledger: number, key: string, cursor: number, page: FeedPage): FeedItem[] {
    this.verifyResult(ledger, page.anchor);
    const segment = page.anchor.result;
    assert.ok(
      segment.kind === "feed_segment" && segment.state.key === key,
      "anchor of another feed",
    );
    const head = page.items.reduce(extendFeedHead, page.previous);
    assert.equal(head, segment.state.head, "items do not lead to the anchor's head");
    const newCount = Number(segment.state.sequence) - cursor;
    assert.ok(newCount >= 1 && newCount <= page.items.length, `${newCount} new items`);
    return page.items.slice(-newCount);
  }

  verifyTotals(ledger: number, { certificate, running }: ProvenTotals): Header {
    const header = this.verifyHeader(ledger, { ancestors: [], certificate });
    if (running)
      verifyPath(
        hashRecord("RunningTotals", running.totals),
        running.path,
        header.state_root,
        "totals path",
      );
    return header;
  }

  /** Without `read.limit` the page answers a watch. */
  verifyPage(
    ledger: number,
    read: { wallet: string; nonce?: string; after: string; limit?: number },
    page: WalletPage,
  ): void {
    const header = this.verifyHeader(ledger, page.header);
    assert.equal(page.state.key, read.wallet, "state of another wallet");
    verifyPath(
      hashRecord("WalletState", page.state),
      page.state_path,
      header.state_root,
      "state path",
    );
    if (read.nonce) {
      const noncePath = requireValue(page.nonce_path, "nonce_path");
      verifyPath(
        hashRecord("ReadNonce", { value: read.nonce }),
        noncePath,
        header.reads_root,
        "nonce path",
      );
    }
    const sequence = Number(page.state.sequence);
    const after =
      read.after === "-1" ? Math.max(0, sequence - (read.limit ?? 0)) : Number(read.after);
    if (read.limit === undefined) assert.ok(page.entries.length > 0, "empty watch page");
    else
      assert.equal(
        page.entries.length,
        Math.min(read.limit, Math.max(0, sequence - after)),
        "entry count",
      );
    page.entries.forEach((entry, index) => {
      assert.equal(entry.wallet, read.wallet, "entry of another wallet");
      assert.equal(Number(entry.sequence), after + index + 1, "entry sequence");
      const previous = page.entries[index - 1];
      if (previous) assert.equal(entry.previous, hashEntry(previous), "entries are not linked");
    });
    const last = page.entries.at(-1);
    if (!last) return;
    if (Number(last.sequence) < sequence) {
      const anchor = requireValue(page.anchor, "anchor");
      this.verifyResult(ledger, anchor);
      assert.equal(hashLeaf(anchor.result), hashEntryLeaf(last), "anchor of another entry");
    } else {
      assert.equal(hashEntry(last), page.state.head, "last entry is not the head");
      assert.equal(last.balance, page.state.balance, "last entry's balance");
    }
  }
}
