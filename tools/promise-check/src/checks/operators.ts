// What an honest operator keeps: its stake and its ledger.
import type { EpochRecord } from "../api/types.js";
import type { RunRecord } from "../record.js";

/** No fault of this checker outlasts `silence_blocks` and the 30 blocks for a redemption. */
export function* checkHonestStake(record: RunRecord): Iterable<string> {
  for (const block of record.blocks) {
    const penalized = [
      ...block.operators.filter((operator) => operator.convicted).map((operator) => operator.id),
      ...block.stake_events
        .filter((event) => event.kind === "forfeited")
        .map((event) => event.operator),
    ];
    for (const operator of new Set(penalized)) {
      if (!record.byzantineOperators.has(operator))
        yield `honest operator ${operator} is convicted or forfeits stake in block ${block.height}`;
    }
  }
}

export interface VacancyEvent {
  ledger: number;
  operator: number;
  members: number[];
  cause: string;
  height: number;
}

export function listVacancies(record: RunRecord): VacancyEvent[] {
  const epochsById = new Map<string, EpochRecord>();
  const vacancies = new Map<string, VacancyEvent>();
  for (const { epochs, ledgers } of record.blocks) {
    for (const item of epochs) epochsById.set(`${item.ledger}/${item.epoch}`, item);
    for (const { id, vacancy } of ledgers) {
      if (!vacancy) continue;
      const { cause, epoch, vacated_at } = vacancy;
      const { operator = -1, members: seats = [] } = epochsById.get(`${id}/${epoch}`) ?? {};
      const members = seats.map((seat) => seat.operator);
      const event = { ledger: id, operator, members, cause, height: Number(vacated_at) };
      vacancies.set(JSON.stringify(event), event);
    }
  }
  return [...vacancies.values()];
}

/**
 * Only a declared long absence justifies a vacancy for silence, even of an operator that has
 * cheated. Only an operator that was told to resign may do so. A seat that is redrawn during a
 * round can give the false accusers a majority, which is outside the fault model.
 */
export function* checkLedgersKept(record: RunRecord): Iterable<string> {
  for (const { ledger, operator, members, cause, height } of listVacancies(record)) {
    const wasCaptured =
      (cause === "silence" || cause === "censorship") &&
      record.falseAccusations.some(
        ({ operators, startHeight, endHeight }) =>
          startHeight <= height &&
          height <= endHeight &&
          2 * members.filter((member) => operators.includes(member)).length > members.length,
      );
    const isJustified =
      cause === "silence"
        ? record.longAbsences.some(
            (absence) =>
              absence.operator === operator &&
              absence.startHeight <= height &&
              height <= absence.endHeight,
          )
        : (cause === "resignation" ? record.resigningOperators : record.byzantineOperators).has(
            operator,
          );
    if (!isJustified && !wasCaptured)
      yield `operator ${operator} lost ledger ${ledger} for ${cause} in block ${height}`;
  }
}
