// Reads every used slot of a sequence of ids (docs/client-operations.md, "Sequences of ids"). A repair
// repeats a debit without the failures before it, so after a declared base an unused slot shows nothing
// about the later ones.
import { hasProblemCode } from "./errors.js";
import type { HistoryPage } from "./history-reader.js";
import type { OutcomeReader } from "./outcome-reader.js";
import type { Answer_Outcome } from "./schema.generated.js";
import { getProvenHeader } from "./verification.js";

export interface UsedSlot {
  id: string;
  outcome: Answer_Outcome;
}

export type SlotLookups = Pick<
  OutcomeReader,
  "findOutcome" | "findOutcomesAfterGap" | "readWallet"
>;

export class SlotReader {
  /** The index of the first unused slot. Set before readUsedSlots yields a later one, or ends. */
  freeSlotIndex?: number;
  /** The linearizable read that followed that slot's lookup, unless the wallet is not open. */
  page?: HistoryPage;
  readonly #usedIds = new Set<string>();
  #slotIndex = 0;
  /** The lowest epoch of the outcomes so far. */
  oldestEpoch = Number.POSITIVE_INFINITY;

  /**
   * @param listSlotIds returns the ids of which any one uses a slot
   * @param counterparty the ledger whose repair could still use a slot
   */
  constructor(
    private readonly outcomes: SlotLookups,
    private readonly slotCount: number,
    private readonly listSlotIds: (slotIndex: number) => string[],
    private readonly counterparty?: number,
  ) {}

  /**
   * Use the bound "confirmed" to report the slots, and "current" to sign one. After one iteration has
   * ended, the next yields only the newly used slots.
   */
  async *readUsedSlots(
    signal: AbortSignal,
    leadingBound: "current" | "confirmed" = "current",
  ): AsyncGenerator<UsedSlot> {
    const { outcomes, slotCount, counterparty } = this;
    this.freeSlotIndex = undefined;
    // A ledger that cannot commit still serves the leading slots.
    for (;;) {
      if (this.#slotIndex === slotCount) return;
      const slot = await this.#findUsedSlot(
        this.listSlotIds(this.#slotIndex),
        leadingBound,
        signal,
      );
      if (!slot) break;
      this.#addOutcomes(new Map([[slot.id, slot.outcome]]));
      yield slot;
    }
    // The read must start after the absence, so that it follows every declared base that can have caused it.
    this.page = await outcomes.readWallet(signal).catch((error) => {
      if (!hasProblemCode(error, "not_found")) throw error;
      return undefined;
    });
    // A wallet that is not open has no debit to report. Only a signer must also exclude a later repair.
    if (!this.page && leadingBound === "confirmed") return;
    const listIds = () => this.#listUnusedIds();
    const later = await outcomes.findOutcomesAfterGap(listIds, this.page, counterparty, signal);
    this.#addOutcomes(later);
    if (this.#slotIndex < slotCount) this.freeSlotIndex = this.#slotIndex;
    for (const [id, outcome] of later) yield { id, outcome };
  }

  #listUnusedIds(): string[] {
    const length = this.slotCount - this.#slotIndex;
    return Array.from({ length }, (_, offset) => this.listSlotIds(this.#slotIndex + offset))
      .flat()
      .filter((id) => !this.#usedIds.has(id));
  }

  #addOutcomes(outcomes: Map<string, Answer_Outcome>): void {
    for (const [id, { proof }] of outcomes) {
      this.#usedIds.add(id);
      this.oldestEpoch = Math.min(this.oldestEpoch, getProvenHeader(proof.header).epoch);
    }
    while (
      this.#slotIndex < this.slotCount &&
      this.listSlotIds(this.#slotIndex).some((id) => this.#usedIds.has(id))
    )
      this.#slotIndex++;
  }

  async #findUsedSlot(ids: string[], bound: "current" | "confirmed", signal: AbortSignal) {
    for (const id of ids) {
      const outcome = await this.outcomes.findOutcome(id, bound, signal);
      if (outcome) return { id, outcome };
    }
    return undefined;
  }
}
