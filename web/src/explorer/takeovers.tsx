import type { Verdict } from "@tarnwell/sdk";
import { formatExact, formatTime } from "../formatting.js";
import type { TakeoverEvent, Timeline } from "../overview.js";
import { Term } from "../terms.js";
import { awaitsNodes, type BlockedLedger, needsAdministrator } from "./blocked-ledgers.js";

/** Joins the awards of one block, which the chain lists per member. */
function mergeAwards(events: TakeoverEvent[]): TakeoverEvent[] {
  const merged: TakeoverEvent[] = [];
  for (const event of events) {
    const last = merged.at(-1);
    if (
      event.kind === "stake_awarded" &&
      last?.kind === event.kind &&
      last.height === event.height
    ) {
      last.operators = [...last.operators, ...event.operators];
      last.amount = `${BigInt(last.amount) + BigInt(event.amount)}`;
    } else {
      merged.push({ ...event });
    }
  }
  return merged;
}

const VERDICTS: Record<Verdict, string> = {
  blameless: "the operator is not at fault",
  unresponsive: "the operator did not serve the ledger",
  fraud: "the operator cheated",
};

function describeEvent(
  { kind, operators, verdict = "blameless", amount }: TakeoverEvent,
  formerOperator: number,
): [title: string, detail: string] {
  const ids = operators.join(", ");
  const stake = formatExact(amount);
  switch (kind) {
    case "equivocation":
      return ["Evidence", `operator ${ids} signed two different versions of the ledger`];
    case "invalid_update":
      return ["Evidence", `an invalid change was signed by ${ids}`];
    case "reports":
      return [
        "Reports",
        `${operators.length > 1 ? "members" : "member"} ${ids}: ${VERDICTS[verdict]}`,
      ];
    case "lottery":
      return ["Lottery", `${VERDICTS[verdict]}; the ledger is offered to ${ids}, in this order`];
    case "winner":
      return operators[0] === formerOperator
        ? ["Resumed", `operator ${ids} keeps the ledger`]
        : ["Successor", `operator ${ids} now runs the ledger`];
    case "stake_seized":
      return ["Stake held", `${stake} of operator ${ids}`];
    case "stake_forfeited":
      return ["Stake lost", `${stake} of operator ${ids}`];
    case "stake_awarded":
      return ["Reward", `${stake} to ${ids}`];
    case "stake_returned":
      return ["Stake returned", `${stake} to operator ${ids}`];
  }
}

const CAUSES: Record<Verdict, string> = {
  blameless: "resigned",
  unresponsive: "absent",
  fraud: "cheated",
};

function describeProgress(blocked: BlockedLedger | undefined): [color: string, label: string] {
  if (blocked && needsAdministrator(blocked)) return ["stalled", "waits for the administrator"];
  return blocked && awaitsNodes(blocked)
    ? ["degraded", "waits for nodes"]
    : ["pending", "in progress"];
}

interface Props {
  takeovers: Timeline[];
  blockedLedgers: BlockedLedger[];
}

export function Takeovers({ takeovers, blockedLedgers }: Props) {
  return (
    <section id="takeovers">
      <h2>
        <Term name="takeover">Takeovers</Term> <small>newest first</small>
      </h2>
      {takeovers.length === 0 && (
        <p class="muted">
          None yet. The members replace an operator that cheats, resigns or stays away.
        </p>
      )}
      <div class="scroll">
        {takeovers.toReversed().map(({ ledger, epoch, operator, events }, index) => {
          const winner = events.find(({ kind }) => kind === "winner")?.operators[0];
          const verdict = events.findLast(({ kind }) => kind === "lottery")?.verdict;
          const [color, label] =
            winner !== undefined
              ? [
                  verdict === "fraud" ? "convicted" : "idle",
                  winner === operator ? "resumed" : CAUSES[verdict ?? "blameless"],
                ]
              : describeProgress(blockedLedgers.find(({ id }) => id === ledger));
          return (
            <details key={`${ledger}/${epoch}`} open={index === 0}>
              <summary>
                <b>Ledger {ledger}</b>: operator {operator} → {winner ?? "?"}
                <span class={`status ${color}`}>{label}</span>
              </summary>
              <ol class="timeline">
                {mergeAwards(events).map((event, eventIndex) => {
                  const [title, detail] = describeEvent(event, operator);
                  return (
                    <li key={eventIndex}>
                      <b>{title}</b>{" "}
                      <small>
                        block {formatExact(event.height)}, {formatTime(Number(event.timestamp_ms))}
                      </small>
                      <div>{detail}</div>
                    </li>
                  );
                })}
              </ol>
            </details>
          );
        })}
      </div>
    </section>
  );
}
