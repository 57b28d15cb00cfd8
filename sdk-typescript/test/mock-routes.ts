// Routes and keys of a mock network, around the receipt of the test vectors.
import { readFileSync } from "node:fs";
import {
  type ChainFact,
  type ChainFact_Route,
  decodeJson,
  type EpochRecord,
} from "../src/index.js";
import { derivePublicKey } from "../src/signatures.js";

const vectors = JSON.parse(
  readFileSync(new URL("../../test-vectors/client.json", import.meta.url), "utf8"),
);
export const networkId: string = vectors.network_id;
export const receipt = decodeJson("Receipt", vectors.receipts[0].receipt);
export const { certificate } = receipt.debit.header;
export const { ledger, epoch, height } = certificate.header;
export const signingEpoch: EpochRecord = (vectors.receipts[0].epochs ?? vectors.epochs)
  .map((json: unknown) => decodeJson("EpochRecord", json))
  .find((record: EpochRecord) => record.ledger === ledger && record.epoch === epoch);
export const CURRENT_MEMBERS = [1, 2, 3];
export const CHAIN_ID = 9;

export function getSeed(id: number): Uint8Array {
  return new Uint8Array(32).fill(id);
}

export function createRoute(
  current: EpochRecord,
  change: Partial<ChainFact_Route["ledger"]> = {},
): ChainFact {
  const vault = {
    balance: 0n,
    paidToPool: 0n,
    drawnFromPool: 0n,
    withdrawn: 0n,
    anchoredHeight: 0n,
  };
  const fixedFields = {
    id: ledger,
    fee: 1n,
    minimumHeadroom: 0n,
    quorumSize: 3,
    createdAt: 0n,
    stake: 0n,
    vault,
  };
  return {
    kind: "route",
    chainHeight: 1000n,
    ledger: {
      ...fixedFields,
      currentEpoch: current.epoch,
      pendingEpoch: 0,
      nextEpoch: current.epoch + 1,
      ...change,
    },
    epochs: [current],
    operators: CURRENT_MEMBERS.map((id) => ({
      id,
      key: derivePublicKey(getSeed(id)),
      peerAddress: "",
      apiUrl: `https://node-${id}.example`,
      convicted: false,
      stakedLedgerCount: 0,
      seatCount: 0,
    })),
  };
}

export const currentRoute = createRoute({
  ...signingEpoch,
  epoch: epoch + 1,
  state: "active",
  end: undefined,
  members: CURRENT_MEMBERS.map((operator) => ({
    operator,
    key: derivePublicKey(getSeed(operator)),
    commitment: "11".repeat(32),
  })),
});
