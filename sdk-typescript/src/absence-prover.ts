import { parseAddress } from "./address.js";
import type { CallDispatcher } from "./call-dispatcher.js";
import { hasProblemCode, requireProof } from "./errors.js";
import { MemberTally } from "./member-poll.js";
import type { Credential } from "./schema.generated.js";
import { addAbortCallback } from "./timeouts.js";

const MAX_IDS_PER_CALL = 1024;
/** A dishonest member can answer too_large to any call. */
const MIN_IDS_PER_CALL = 16;

export interface AbsenceQuery {
  id: string;
  minChainHeight: bigint;
  /** Matches the ledgers whose channels must not await a repair, which could add a result. */
  isCounterparty?: (ledger: number) => boolean;
  /** A majority of the members has signed that the id has no result through minChainHeight. */
  onAbsent(): void;
  /** A member has left the id out, so it has a result unless that member lies. May be repeated. */
  onOmitted(): void;
  onError(error: unknown): void;
}

type Tallies = Map<AbsenceQuery, { members: MemberTally; signal: AbortSignal }>;

/** Asks the members whether one wallet's ids are unused. Concurrent queries share one call. */
export class AbsenceProver {
  #nextPoll?: { tallies: Tallies; controller: AbortController };
  #maxIdsPerCall = MAX_IDS_PER_CALL;
  #minUpdateHeight = 0n;
  /** By member, the update that it has last stated to be committed. */
  readonly #committedHeights = new Map<number, bigint>();

  constructor(
    private readonly dispatcher: CallDispatcher,
    private readonly address: string,
    private readonly getCredential: (node: number) => Credential,
  ) {}

  /**
   * Makes later absences cover the committed update at `height`. An absence names only a chain
   * height, so a member is asked for one only after it has stated that it holds that update.
   */
  requireUpdate(height: bigint): void {
    if (height > this.#minUpdateHeight) this.#minUpdateHeight = height;
  }

  /** The query is repeated until `signal` aborts. */
  startQuery(query: AbsenceQuery, signal: AbortSignal): void {
    if (!this.#nextPoll || this.#nextPoll.tallies.size >= this.#maxIdsPerCall) {
      const poll = { tallies: new Map(), controller: new AbortController() };
      this.#nextPoll = poll;
      queueMicrotask(() => {
        if (this.#nextPoll === poll) this.#nextPoll = undefined;
        this.#runPoll(poll.tallies, poll.controller);
      });
    }
    const { tallies, controller } = this.#nextPoll;
    tallies.set(query, { members: new MemberTally(), signal });
    addAbortCallback(signal, () => {
      tallies.delete(query);
      if (tallies.size > 0) return;
      if (this.#nextPoll?.tallies === tallies) this.#nextPoll = undefined;
      controller.abort(signal.reason);
    });
  }

  #runPoll(tallies: Tallies, controller: AbortController): void {
    const { address, getCredential } = this;
    const { ledger, key: wallet } = parseAddress(address);
    const minHeight = this.#minUpdateHeight;
    this.dispatcher
      .pollMembers(
        {
          ledger,
          getCredential,
          createCall: (member) =>
            (this.#committedHeights.get(member) ?? 0n) < minHeight
              ? { kind: "get_commit", height: minHeight }
              : {
                  kind: "get_absence",
                  wallet,
                  ids: [...new Set(Array.from(tallies.keys(), ({ id }) => id))],
                },
          onStatement: (statement, member, epoch) => {
            if (statement.kind === "commit" && statement.update.ledger === ledger) {
              this.#committedHeights.set(member, statement.update.height);
              return;
            }
            requireProof(
              statement.kind === "absence" && statement.wallet === address,
              `statement of member=${member} is not an absence for wallet=${address}`,
            );
            const absentIds = new Set(statement.ids);
            for (const [query, { members }] of tallies) {
              if (!absentIds.has(query.id)) query.onOmitted();
              else if (
                statement.chainHeight >= query.minChainHeight &&
                !statement.heldLedgers?.some((peer) => query.isCounterparty?.(peer)) &&
                members.addMember(member, epoch)
              )
                query.onAbsent();
            }
          },
          onFailure: (error) => {
            if (!hasProblemCode(error, "too_large") || tallies.size <= MIN_IDS_PER_CALL) return;
            this.#maxIdsPerCall = Math.min(this.#maxIdsPerCall, Math.ceil(tallies.size / 2));
            for (const [query, { signal }] of tallies) this.startQuery(query, signal);
            tallies.clear();
            controller.abort(error);
          },
        },
        controller.signal,
      )
      .catch((error) => {
        for (const query of tallies.keys()) query.onError(error);
      });
  }
}
