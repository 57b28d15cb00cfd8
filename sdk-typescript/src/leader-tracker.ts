const MIN_PROBE_DELAY_MS = 300;
const MAX_PROBE_DELAY_MS = 1000;
/** Between any two probes of one ledger, however many calls are waiting. */
const PROBE_SPACING_MS = 50;

/**
 * What all calls to one ledger share: the participant believed to lead, and its usual latency. The
 * belief is only a routing hint, because every answer is verified.
 */
export class LeaderTracker {
  /** Called when the leader changes. isConfirmed means that it has given a verified answer. */
  readonly listeners = new Set<(isConfirmed: boolean) => void>();
  #participants: number[] = [];
  #operator?: number;
  #leader?: number;
  #confirmedLeader?: number;
  #answeredAtMs = Number.NEGATIVE_INFINITY;
  #probedAtMs = Number.NEGATIVE_INFINITY;
  #rotationIndex = 0;
  #latencyMs = 100;

  get leader(): number | undefined {
    return this.#leader;
  }

  /** The exponentially weighted mean latency of the leader's verified answers. */
  get latencyMs(): number {
    return this.#latencyMs;
  }

  /** How long a call waits for the leader before it also asks another participant. */
  get probeDelayMs(): number {
    return Math.min(MAX_PROBE_DELAY_MS, Math.max(MIN_PROBE_DELAY_MS, 4 * this.#latencyMs));
  }

  /** `operator` is that of the current epoch, and leads its first view. */
  setParticipants(participants: number[], operator: number): void {
    this.#participants = participants;
    const isNewOperator = operator !== this.#operator;
    this.#operator = operator;
    if (!participants.includes(this.#leader ?? -1) || (isNewOperator && !this.#isLeaderAnswering()))
      this.#setLeader(participants.includes(operator) ? operator : participants[0]);
  }

  /** latencyMs is absent for an answer that needs no commit, which is no sign of a live leader. */
  recordAnswer(participant: number, latencyMs: number | undefined): void {
    if (participant !== this.#leader && this.#isLeaderAnswering()) return;
    if (latencyMs === undefined) {
      this.#setLeader(participant);
      return;
    }
    if (participant === this.#leader) this.#latencyMs += (latencyMs - this.#latencyMs) / 8;
    this.#leader = participant;
    this.#answeredAtMs = performance.now();
    if (participant === this.#confirmedLeader) return;
    this.#confirmedLeader = participant;
    for (const notify of [...this.listeners]) notify(true);
  }

  /** `participant` is unreachable, or does not serve the ledger. */
  recordFailure(participant: number): void {
    if (participant === this.#leader) this.#setLeader(this.#findNext(() => true));
  }

  /** `participant` says that `leader` leads. */
  recordRedirect(participant: number, leader: number): void {
    if (participant === this.#leader || !this.#isLeaderAnswering()) this.#setLeader(leader);
  }

  /** Returns the participant to ask besides the leader, unless another call has just probed. */
  takeProbeTarget(isEligible: (participant: number) => boolean): number | undefined {
    if (performance.now() - this.#probedAtMs < PROBE_SPACING_MS) return undefined;
    const participant = this.#findNext(isEligible);
    if (participant !== undefined) this.#probedAtMs = performance.now();
    return participant;
  }

  #findNext(isEligible: (participant: number) => boolean): number | undefined {
    for (const _ of this.#participants) {
      const participant = this.#participants[this.#rotationIndex++ % this.#participants.length];
      if (participant !== undefined && participant !== this.#leader && isEligible(participant))
        return participant;
    }
    return undefined;
  }

  #isLeaderAnswering(): boolean {
    return performance.now() - this.#answeredAtMs < this.probeDelayMs;
  }

  #setLeader(leader: number | undefined): void {
    if (leader === undefined || leader === this.#leader) return;
    this.#leader = leader;
    this.#confirmedLeader = undefined;
    this.#answeredAtMs = Number.NEGATIVE_INFINITY;
    for (const notify of [...this.listeners]) notify(false);
  }
}
