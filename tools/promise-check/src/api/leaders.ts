import { requireValue } from "../support.js";
import type { ChainFollower } from "./chain.js";

const PROBE_INTERVAL_MS = 100;

/** Remembers the presumed leader of each ledger, as in docs/client-calls.md. */
export class LeaderTable {
  private readonly leaders = new Map<number, number>();
  private readonly probes = new Map<number, { node: number; sentMs: number }>();

  constructor(private readonly chain: ChainFollower) {}

  getLeader(ledger: number): number {
    const leader = this.leaders.get(ledger);
    return leader !== undefined && this.chain.listParticipants(ledger).includes(leader)
      ? leader
      : this.chain.getCurrentEpoch(ledger).operator;
  }

  setLeader(ledger: number, node: number): void {
    this.leaders.set(ledger, node);
  }

  followRedirect(ledger: number, url: string | undefined): void {
    const node = this.chain
      .listParticipants(ledger)
      .find((participant) => this.chain.getApiUrl(participant) === url);
    if (node !== undefined) this.setLeader(ledger, node);
  }

  reportFailure(ledger: number, node: number): void {
    if (node === this.getLeader(ledger)) this.setLeader(ledger, this.getNextNode(ledger, node));
  }

  /** Returns the next participant to ask beside a silent leader, once per `PROBE_INTERVAL_MS`. */
  takeProbeTarget(ledger: number): number | undefined {
    const previous = this.probes.get(ledger);
    const nowMs = performance.now();
    if (previous && nowMs - previous.sentMs < PROBE_INTERVAL_MS) return undefined;
    const node = this.getNextNode(ledger, previous?.node ?? this.getLeader(ledger));
    this.probes.set(ledger, { node, sentMs: nowMs });
    return node;
  }

  private getNextNode(ledger: number, node: number): number {
    const nodes = this.chain.listParticipants(ledger);
    return requireValue(nodes[(nodes.indexOf(node) + 1) % nodes.length], "participant");
  }
}
