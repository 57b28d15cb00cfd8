import type { Block, ChainFact_Route, EpochRecord, OperatorRecord } from "./schema.generated.js";

function replaceRecords<T>(records: T[], changes: T[], getKey: (record: T) => number): T[] {
  return [...new Map([...records, ...changes].map((record) => [getKey(record), record])).values()];
}

/**
 * Returns the route after the next block, which lists the records that it changes. The result has
 * no URL for a new participant whose record is in neither, and keeps ended epochs and the records of other operators.
 */
export function applyBlock(route: ChainFact_Route, block: Block): ChainFact_Route {
  const { id } = route.ledger;
  const changedEpochs = block.epochs.filter(({ ledger }) => ledger === id);
  return {
    chainHeight: block.height,
    ledger: block.ledgers.find((ledger) => ledger.id === id) ?? route.ledger,
    epochs: replaceRecords(route.epochs, changedEpochs, ({ epoch }) => epoch),
    operators: replaceRecords(route.operators, block.operators, (operator) => operator.id),
  };
}

export function listOpenEpochs({ epochs }: ChainFact_Route): EpochRecord[] {
  return epochs.filter(({ state }) => state !== "ended" && state !== "cancelled");
}

/** Returns the operator and then the members of each open epoch. Only these may be contacted. */
export function listParticipants(route: ChainFact_Route): OperatorRecord[] {
  const ids = listOpenEpochs(route).flatMap(({ operator, members }) => [
    operator,
    ...members.map((seat) => seat.operator),
  ]);
  return [...new Set(ids)].flatMap((id) => route.operators.find((node) => node.id === id) ?? []);
}
