// Subtracts a batch's payments from the rows of one run, as multisets, and gives the open rows their
// ids (docs/client.md, "Batches"). A row is open until a slot is assigned to it. Does no I/O.
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { parseAddress } from "./address.js";
import { computeRowId } from "./ids.js";
import type { Action_Row } from "./schema.generated.js";

export type RowFields = Omit<Action_Row, "id">;

/** The rows that equal `payment`, which are interchangeable. */
interface Group {
  payment: RowFields;
  ledger: number;
  rowIndexes: number[];
  closedCount: number;
  /** The rows, minus the slots that are not known to have failed. */
  rowSurplus: number;
  /** The occurrences whose path has reached an assigned slot. */
  matchedOccurrences?: Set<number>;
}

export function getRowKey({ recipient, amount, memo }: RowFields): string {
  // A template would be stored as a tree of strings.
  return [recipient, amount, memo].join(":");
}

export class BatchPlan {
  readonly #groups = new Map<string, Group>();
  readonly #openGroups = new Set<Group>();
  /** By id. isUnmatched means that it is assigned to a row, and no occurrence has reached it. */
  readonly #usedSlots = new Map<string, { group?: Group; isUnmatched?: boolean }>();
  readonly #slotIds = new Map<string, string>();

  constructor(
    readonly batchUuid: string,
    readonly rows: RowFields[],
  ) {
    for (const [rowIndex, row] of rows.entries()) {
      const group = this.#getGroup(row);
      // The first push would reserve 17 elements.
      if (group.rowIndexes.length === 0) group.rowIndexes = [rowIndex];
      else group.rowIndexes.push(rowIndex);
      group.rowSurplus++;
      this.#openGroups.add(group);
    }
  }

  #getGroup(payment: RowFields): Group {
    const group = this.#groups.get(getRowKey(payment)) ?? {
      payment,
      ledger: parseAddress(payment.recipient).ledger,
      rowIndexes: [],
      closedCount: 0,
      rowSurplus: 0,
    };
    this.#groups.set(getRowKey(payment), group);
    return group;
  }

  getSlotId(recipient: string, slotIndex: bigint): string {
    const key = slotIndex === 0n ? recipient : `${recipient}:${slotIndex}`;
    const id = this.#slotIds.get(key) ?? computeRowId(this.batchUuid, recipient, slotIndex);
    this.#slotIds.set(key, id);
    return id;
  }

  isUsed(id: string): boolean {
    return this.#usedSlots.has(id);
  }

  /** Adds a slot that is not used yet. Its payment, if it has one, counts until markFailed. */
  addSlot(id: string, payment?: RowFields): void {
    const group = payment && this.#getGroup(payment);
    this.#usedSlots.set(id, { group });
    if (group) group.rowSurplus--;
  }

  /** Call it at most once per slot. A row that was assigned to it does not open again. */
  markFailed(id: string): void {
    const group = this.#usedSlots.get(id)?.group;
    if (group) group.rowSurplus++;
  }

  /** Assigns a slot to the first open row that equals it, and returns that row's index. */
  assignRow(id: string): number | undefined {
    const slot = this.#usedSlots.get(id);
    if (!slot?.group || !this.#openGroups.has(slot.group)) return undefined;
    const { group } = slot;
    slot.isUnmatched = true;
    if (group.closedCount + 1 === group.rowIndexes.length) this.#openGroups.delete(group);
    return group.rowIndexes[group.closedCount++];
  }

  /** Returns a payment that no row has. Any open row may be an edited copy of it. */
  findUnmatchedPayment(): RowFields | undefined {
    return [...this.#groups.values()].find(({ rowSurplus }) => rowSurplus < 0)?.payment;
  }

  get hasOpenRows(): boolean {
    return this.#openGroups.size > 0;
  }

  /** Returns whether the path of one of rows starts at a used slot. */
  skipsUsedSlot(rows: Action_Row[]): boolean {
    return rows.some(({ recipient }) => this.isUsed(this.getSlotId(recipient, 0n)));
  }

  isOpen(payment: RowFields): boolean {
    return this.#openGroups.has(this.#groups.get(getRowKey(payment)) as Group);
  }

  listOpenRowIndexes(): number[] {
    return [...this.#openGroups].flatMap((group) => group.rowIndexes.slice(group.closedCount));
  }

  /** Returns the ledger of the first open row's recipient that is not among excludedLedgers. */
  findOpenLedger(excludedLedgers?: ReadonlySet<number>): number | undefined {
    for (const { ledger } of this.#openGroups) if (!excludedLedgers?.has(ledger)) return ledger;
    return undefined;
  }

  /** Closes the open rows, or only those to `ledger`, and returns their indexes. */
  closeRows(ledger?: number): number[] {
    const groups = [...this.#openGroups].filter(
      (group) => group.ledger === (ledger ?? group.ledger),
    );
    for (const group of groups) this.#openGroups.delete(group);
    return groups.flatMap((group) => group.rowIndexes.slice(group.closedCount));
  }

  /** Returns the first open rows, or only those to `ledger`. They stay open. */
  planPart(maxRowCount: number, ledger?: number): Action_Row[] {
    const rows = new Map<string, Action_Row>();
    for (const group of this.#openGroups) {
      if (rows.size === maxRowCount) break;
      if (ledger !== undefined && group.ledger !== ledger) continue;
      const { recipient, amount, memo } = group.payment;
      const openCount = group.rowIndexes.length - group.closedCount;
      const endCount = Math.min(maxRowCount, rows.size + openCount);
      for (let occurrence = 0; rows.size < endCount; occurrence++) {
        if (group.matchedOccurrences?.has(occurrence)) continue;
        const id = this.#findFreeSlot(group, occurrence, rows);
        if (id) rows.set(id, { id, recipient, amount, memo });
        else group.matchedOccurrences = (group.matchedOccurrences ?? new Set()).add(occurrence);
      }
    }
    return [...rows.values()];
  }

  /**
   * Returns the first free slot of an occurrence's path, or undefined at a slot of an equal row. A
   * client without parts signs the same id for this occurrence, so only one signature can apply.
   */
  #findFreeSlot(group: Group, occurrence: number, plannedRows: Map<string, unknown>) {
    const { recipient, amount, memo } = group.payment;
    let path: Uint8Array | undefined;
    for (let depth = 0, slotIndex = 0n; ; depth++) {
      const id = this.getSlotId(recipient, slotIndex);
      const slot = this.#usedSlots.get(id);
      if (!slot && !plannedRows.has(id)) return id;
      if (slot?.isUnmatched && slot.group === group) {
        slot.isUnmatched = false;
        return undefined;
      }
      path ??= sha256(utf8ToBytes(`${amount}:${occurrence}:${memo}`));
      const bit = ((path[(depth >> 3) % path.length] as number) >> (7 - (depth % 8))) & 1;
      slotIndex = 2n * slotIndex + BigInt(1 + bit);
    }
  }
}
