// Reads every used slot of a sequence of ids (docs/client-operations.md, "Sequences of ids"). A repair
// repeats a debit without the failures before it, so an unused slot shows nothing about the later ones.
import { hasProblemCode } from "./errors.js";
import type { HistoryPage } from "./history-reader.js";
import type { OutcomeReader } from "./outcome-reader.js";
import type { Answer_Outcome } from "./schema.generated.js";

export interface UsedSlot {
  id: string;
  outcome: Answer_Outcome;
}

export type SlotLookups = Pick<OutcomeReader, "findOutcome" | "findOutcomes" | "readWallet">;

export class SlotReader {
  /** The index of the first unused slot. Set before readUsedSlots yields a later one, or ends. */
  freeSlotIndex?: number;
  /** The linearizable read that the absences cover, unless the wallet is not open. */
  page?: HistoryPage;

  /**
   * @param slots per slot, the ids of which any one uses it
   * @param counterparty the ledger whose repair could still use a slot
   */
  constructor(
    private readonly outcomes: SlotLookups,
    private readonly slots: string[][],
    private readonly counterparty?: number,
  ) {}

  /** Use the bound "confirmed" to report the slots, and "current" to sign one. */
  async *readUsedSlots(
    signal: AbortSignal,
    leadingBound: "current" | "confirmed" = "current",
  ): AsyncGenerator<UsedSlot> {
    const { outcomes, slots } = this;
    const pendingPage = outcomes.readWallet(signal).catch((error) => {
      if (!hasProblemCode(error, "not_found")) throw error;
      return undefined;
    });
    // Only the slots after an unused one await it: a ledger that cannot commit serves the others.
    pendingPage.catch(() => {});
    let leadingCount = 0;
    for (const ids of slots) {
      const slot = await this.#findUsedSlot(ids, leadingBound, signal);
      if (!slot) break;
      leadingCount++;
      yield slot;
    }
    if (leadingCount === slots.length) return;
    this.page = await pendingPage;
    // A wallet that is not open has no debit to report. Only a signer must also exclude a later repair.
    if (!this.page && leadingBound === "confirmed") return;
    // An absence at the read's chain height follows every declared base before that read.
    const bound = {
      minChainHeight: this.page?.chainHeight ?? 0n,
      isCounterparty: (ledger: number) => ledger === this.counterparty,
    };
    const remaining = await outcomes.findOutcomes(slots.slice(leadingCount).flat(), bound, signal);
    const freeIndex = slots.findIndex(
      (ids, index) => index >= leadingCount && !ids.some((id) => remaining.has(id)),
    );
    if (freeIndex >= 0) this.freeSlotIndex = freeIndex;
    for (const [id, outcome] of remaining) yield { id, outcome };
  }

  async #findUsedSlot(ids: string[], bound: "current" | "confirmed", signal: AbortSignal) {
    for (const id of ids) {
      const outcome = await this.outcomes.findOutcome(id, bound, signal);
      if (outcome) return { id, outcome };
    }
    return undefined;
  }
}
