// Assigns request ids to one recipient's rows of a batch (docs/client.md, "Batches"). Does no I/O.
//
// The ids are the slots of a binary tree. A row's content determines a path from the root, and the
// row is signed only at the first slot of that path without an outcome. So all runs that are paying
// a row sign the same id, and a traversal from the root finds every payment of the batch.
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { canBeRowId, computeRowId } from "./ids.js";
import type { RequestResult } from "./outcome-reader.js";

export interface Content {
  amount: bigint;
  memo: string;
}

/** One request id. */
export interface Slot {
  tree: SlotTree;
  index: bigint;
  id: string;
  result?: RequestResult;
  /** The group whose path may end here, because result is its payment. */
  paidGroup?: Group;
  /** The group whose next unsuspended path through this slot becomes suspended. */
  failedGroup?: Group;
}

export interface Attempt {
  slot: Slot;
  /** A row with the content to sign. */
  rowIndex: number;
}

/** The rows that have one content. They are interchangeable. */
interface Group extends Content {
  rowIndexes: number[];
  finishedCount: number;
  paidCount: number;
  earlierFailures: { slot: Slot; result: RequestResult }[];
  /** The paths that have not reached a payment, by ascending occurrence. */
  paths: Path[];
}

interface Path {
  occurrence: number;
  slot: Slot;
  depth: number;
  digest?: Uint8Array;
  /** Whether it stands for a row that has failed, so that this run does not sign it. */
  isSuspended?: boolean;
}

/** How far along a row's path a concurrent run of the batch is still recognized. */
const MAX_LOOKAHEAD_LEVELS = 32;

const getKey = ({ amount, memo }: Content) => `${amount}:${memo}`;

export class SlotTree {
  /** One per row; a tree without rows may read some too. */
  firstSlotCount = 0;
  readonly #slots = new Map<bigint, Slot>();
  readonly #slotIds = new Set<string>();
  readonly #groups = new Map<string, Group>();
  /** The content of each completed or unknown slot, by id. */
  readonly #payments = new Map<string, Content>();
  #unexpandedSlots: Slot[] = [];
  #openRowCount = 0;
  #unknownId?: string;
  #outsideDebitId?: string;
  #unmatchedPayment?: Content;

  /** `onResult` gets each row's result at most once. */
  constructor(
    private readonly batchUuid: string,
    readonly recipient: string,
    private readonly onResult: (rowIndex: number, result: RequestResult) => void,
  ) {}

  addRow(rowIndex: number, { amount, memo }: Content): void {
    const key = getKey({ amount, memo });
    const group: Group = this.#groups.get(key) ?? {
      amount,
      memo,
      rowIndexes: [],
      finishedCount: 0,
      paidCount: 0,
      earlierFailures: [],
      paths: [],
    };
    this.#groups.set(key, group);
    group.paths.push({ occurrence: group.rowIndexes.length, slot: this.#getSlot(0n), depth: 0 });
    group.rowIndexes.push(rowIndex);
    this.firstSlotCount++;
    this.#openRowCount++;
  }

  get hasOpenRows(): boolean {
    return this.#openRowCount > 0;
  }

  listUsedIds(): string[] {
    return [...this.#slots.values()].filter(({ result }) => result).map(({ id }) => id);
  }

  /** Returns one slot per row. Release 0.2 sent these concurrently, so any subset may be used. */
  listFirstSlots(): Slot[] {
    return Array.from({ length: this.firstSlotCount }, (_, index) => this.#getSlot(BigInt(index)));
  }

  /** Returns the unread children of the used slots. */
  listNextSlots(): Slot[] {
    const parents = this.#unexpandedSlots;
    this.#unexpandedSlots = [];
    return parents
      .flatMap((parent) => [this.#getChild(parent, 0), this.#getChild(parent, 1)])
      .filter(({ index }) => index >= this.firstSlotCount);
  }

  /**
   * A failure ends a row only if this run made that attempt, so that it is no repeat. `content` is
   * absent if the result is not that of a transfer to the recipient.
   */
  recordResult(slot: Slot, content: Content | undefined, result: RequestResult): void {
    slot.result = result;
    this.#unexpandedSlots.push(slot);
    if (result.status === "unknown") this.#unknownId = slot.id;
    if (!content) return;
    const group = this.#groups.get(getKey(content));
    if (result.status === "completed" || result.status === "unknown") {
      if (result.status === "completed") slot.paidGroup = group;
      this.#payments.set(slot.id, content);
      this.#countPayment(content);
    } else if (result.isRepeat) {
      group?.earlierFailures.push({ slot, result });
      return;
    } else {
      slot.failedGroup = group;
    }
    if (group) this.#finishRow(group, result);
  }

  #countPayment(content: Content): void {
    const group = this.#groups.get(getKey(content));
    if (!group || ++group.paidCount > group.rowIndexes.length) this.#unmatchedPayment = content;
  }

  /** Stops counting the unknown slots among refundedIds as payments. They still block this tree. */
  excludeRefundedSlots(refundedIds: ReadonlySet<string>): void {
    if (!this.#unknownId) return;
    this.#unmatchedPayment = undefined;
    for (const group of this.#groups.values()) group.paidCount = 0;
    for (const [id, content] of this.#payments)
      if (!refundedIds.has(id)) this.#countPayment(content);
  }

  /**
   * Takes a debit to the recipient that the run's review has not seen. It stops the open rows if it
   * has the amount of one, and is not the batch's own.
   */
  recordLaterDebit(id: string, content: Content): void {
    if (this.#outsideDebitId || this.#slotIds.has(id)) return;
    const hasOpenAmount = [...this.#groups.values()].some(
      ({ amount, finishedCount, rowIndexes }) =>
        amount === content.amount && finishedCount < rowIndexes.length,
    );
    if (hasOpenAmount && !this.#isAheadOnPath(id, content)) this.#outsideDebitId = id;
  }

  get hasOutsideDebit(): boolean {
    return this.#outsideDebitId !== undefined;
  }

  /** Returns whether `id` is one that this run would sign for `content` after further outcomes. */
  #isAheadOnPath(id: string, content: Content): boolean {
    const group = this.#groups.get(getKey(content));
    if (!group || !canBeRowId(this.batchUuid, id)) return false;
    const paths = group.paths.map((path) => ({ ...path }));
    for (let level = 0; level < MAX_LOOKAHEAD_LEVELS && !this.#slotIds.has(id); level++)
      for (const path of paths) this.#advancePath(group, path);
    return this.#slotIds.has(id);
  }

  /** Returns a debit that no row has. Any unpaid row of the batch may be an edited copy of it. */
  findUnmatchedPayment(): Content | undefined {
    return this.#unmatchedPayment;
  }

  /** Returns the rows without a result, each with an earlier attempt's failure if it has one. */
  listOpenRows(): { rowIndex: number; failure?: RequestResult }[] {
    return [...this.#groups.values()].flatMap(({ rowIndexes, finishedCount, earlierFailures }) =>
      rowIndexes.slice(finishedCount).map((rowIndex, offset) => ({
        rowIndex,
        failure: earlierFailures.at(-1 - offset)?.result,
      })),
    );
  }

  /** Ends one open row for each failure of another run that is not among retriedIds. */
  finishFailedRows(retriedIds: ReadonlySet<string>): void {
    for (const group of this.#groups.values()) {
      for (const { slot, result } of group.earlierFailures.splice(0).reverse()) {
        if (retriedIds.has(slot.id)) continue;
        slot.failedGroup = group;
        this.#finishRow(group, result);
      }
    }
  }

  /** Ends the open rows as unknown if the slots' results do not allow another attempt. */
  finishBlockedRows(): void {
    const reason = this.#openRowCount > 0 && this.#describeBlockage();
    if (!reason) return;
    const cause = new Error(`not sent: ${reason}`);
    for (const group of this.#groups.values()) {
      while (group.finishedCount < group.rowIndexes.length)
        this.#finishRow(group, { id: this.batchUuid, status: "unknown", cause });
    }
  }

  #describeBlockage(): string | undefined {
    if (this.#outsideDebitId)
      return `id=${this.#outsideDebitId} paid the recipient a row's amount outside this batch during this run`;
    if (this.#unknownId) return `id=${this.#unknownId} of the same recipient is unknown`;
    return this.#unmatchedPayment && "another run of the batch paid the recipient a different row";
  }

  /** Returns the slots to sign next. None of the last ones may be in flight. */
  planAttempts(): Attempt[] {
    this.finishBlockedRows();
    const attempts = new Map<Slot, Attempt>();
    for (const group of this.#groups.values()) {
      const rowIndex = group.rowIndexes[group.finishedCount];
      if (rowIndex === undefined) continue;
      group.paths = group.paths.filter((path) => !this.#reachesPayment(group, path));
      // The first limit prevents a second payment of a row. The others only select among its paths.
      const paths = group.paths
        .slice(0, group.rowIndexes.length - group.paidCount)
        .filter(({ isSuspended }) => !isSuspended)
        .slice(0, group.rowIndexes.length - group.finishedCount);
      for (const { slot } of paths) if (!attempts.has(slot)) attempts.set(slot, { slot, rowIndex });
    }
    return [...attempts.values()];
  }

  /**
   * Moves to the first slot without an outcome, or returns true at a payment of the group. Each
   * result that ends a row removes one of the unsuspended paths through its own slot. So whether a
   * slot is signed depends only on its ancestors, and not on the other results that a run has seen.
   */
  #reachesPayment(group: Group, path: Path): boolean {
    while (path.slot.result) {
      if (path.slot.paidGroup === group) {
        path.slot.paidGroup = undefined;
        if (path.isSuspended) path.slot.failedGroup = group;
        return true;
      }
      if (path.slot.failedGroup === group && !path.isSuspended) {
        path.slot.failedGroup = undefined;
        path.isSuspended = true;
      }
      this.#advancePath(group, path);
    }
    return false;
  }

  #advancePath(group: Group, path: Path): void {
    path.digest ??= sha256(utf8ToBytes(`${group.amount}:${path.occurrence}:${group.memo}`));
    const byte = path.digest[(path.depth >> 3) % path.digest.length] as number;
    path.slot = this.#getChild(path.slot, (byte >> (7 - (path.depth % 8))) & 1);
    path.depth++;
  }

  #finishRow(group: Group, result: RequestResult): void {
    const rowIndex = group.rowIndexes[group.finishedCount];
    if (rowIndex === undefined) return;
    group.finishedCount++;
    this.#openRowCount--;
    this.onResult(rowIndex, result);
  }

  #getChild(parent: Slot, bit: number): Slot {
    return this.#getSlot(2n * parent.index + BigInt(1 + bit));
  }

  #getSlot(index: bigint): Slot {
    const slot = this.#slots.get(index) ?? {
      tree: this,
      index,
      id: computeRowId(this.batchUuid, this.recipient, index),
    };
    this.#slots.set(index, slot);
    this.#slotIds.add(slot.id);
    return slot;
  }
}
