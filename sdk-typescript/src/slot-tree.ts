// Assigns request ids to one recipient's rows of a batch (docs/client.md, "Batches"). Does no I/O.
//
// The ids are the slots of a binary tree. A row's content determines a path from the root, and the
// row is signed only at the first slot of that path without an outcome. So all runs that are paying
// a row sign the same id, and a traversal from the root finds every payment of the batch.
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { computeRowId } from "./ids.js";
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
  earlierFailures: RequestResult[];
  /** The paths that have not reached a payment, by ascending occurrence. */
  paths: { occurrence: number; slot: Slot; depth: number; digest?: Uint8Array }[];
}

const getKey = ({ amount, memo }: Content) => `${amount}:${memo}`;

export class SlotTree {
  /** One per row; a tree without rows may read some too. */
  firstSlotCount = 0;
  readonly #slots = new Map<bigint, Slot>();
  readonly #groups = new Map<string, Group>();
  #unexpandedSlots: Slot[] = [];
  #openRowCount = 0;
  #unknownId?: string;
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
      if (!group || ++group.paidCount > group.rowIndexes.length) this.#unmatchedPayment = content;
    } else if (result.isRepeat) {
      group?.earlierFailures.push(result);
      return;
    }
    if (group) this.#finishRow(group, result);
  }

  /** Returns a debit that no row has. Any unpaid row of the batch may be an edited copy of it. */
  findUnmatchedPayment(): Content | undefined {
    return this.#unmatchedPayment;
  }

  /** Returns the rows without a result, each with an earlier attempt's failure if it has one. */
  listOpenRows(): { rowIndex: number; failure?: RequestResult }[] {
    return [...this.#groups.values()].flatMap(({ rowIndexes, finishedCount, earlierFailures }) =>
      rowIndexes
        .slice(finishedCount)
        .map((rowIndex, offset) => ({ rowIndex, failure: earlierFailures.at(-1 - offset) })),
    );
  }

  /** Ends the open rows as unknown if the slots' results do not allow another attempt. */
  finishBlockedRows(): void {
    if (this.#openRowCount === 0 || !(this.#unknownId || this.#unmatchedPayment)) return;
    const cause = new Error(
      this.#unknownId
        ? `not sent: id=${this.#unknownId} of the same recipient is unknown`
        : "not sent: another run of the batch paid the recipient a different row",
    );
    for (const group of this.#groups.values()) {
      while (group.finishedCount < group.rowIndexes.length)
        this.#finishRow(group, { id: this.batchUuid, status: "unknown", cause });
    }
  }

  /** Returns the slots to sign next. None of the last ones may be in flight. */
  planAttempts(): Attempt[] {
    this.finishBlockedRows();
    const attempts = new Map<Slot, Attempt>();
    for (const group of this.#groups.values()) {
      const rowIndex = group.rowIndexes[group.finishedCount];
      if (rowIndex === undefined) continue;
      group.paths = group.paths.filter((path) => !this.#reachesPayment(group, path));
      for (const { slot } of group.paths.slice(0, group.rowIndexes.length - group.finishedCount))
        if (!attempts.has(slot)) attempts.set(slot, { slot, rowIndex });
    }
    return [...attempts.values()];
  }

  /** Moves to the first slot without an outcome, or returns true at a payment of the group. */
  #reachesPayment(group: Group, path: Group["paths"][number]): boolean {
    for (; path.slot.result; path.depth++) {
      if (path.slot.paidGroup === group) {
        path.slot.paidGroup = undefined;
        return true;
      }
      path.digest ??= sha256(utf8ToBytes(`${group.amount}:${path.occurrence}:${group.memo}`));
      const byte = path.digest[(path.depth >> 3) % path.digest.length] as number;
      path.slot = this.#getChild(path.slot, (byte >> (7 - (path.depth % 8))) & 1);
    }
    return false;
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
    return slot;
  }
}
