import { formatExact, formatTime } from "../formatting.js";
import type { TakeoverEvent, Timeline } from "../overview.js";
import { Term } from "../terms.js";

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

function describeEvent({
  kind,
  operators,
  verdict,
  amount,
}: TakeoverEvent): [title: string, detail: string] {
  const ids = operators.join(", ");
  const stake = formatExact(amount);
  switch (kind) {
    case "equivocation":
      return ["Evidence", `operator ${ids} signed two updates at one position`];
    case "invalid_update":
      return ["Evidence", `operator ${ids} proposed an invalid update`];
    case "reports":
      return ["Reports", `${operators.length > 1 ? "members" : "member"} ${ids}: ${verdict}`];
    case "lottery":
      return [
        "Lottery",
        `verdict ${verdict}; ${ids ? `ranking ${ids}` : "the pending handover completes"}`,
      ];
    case "winner":
      return ["Winner", `operator ${ids} starts the next epoch`];
    case "stake_seized":
      return ["Stake seized", `${stake} from operator ${ids}`];
    case "stake_forfeited":
      return ["Stake forfeited", `${stake} by operator ${ids}`];
    case "stake_awarded":
      return ["Stake awarded", `${stake} to ${ids}`];
    case "stake_returned":
      return ["Stake returned", `${stake} to operator ${ids}`];
  }
}

export function Takeovers({ takeovers }: { takeovers: Timeline[] }) {
  return (
    <section id="takeovers">
      <h2>
        <Term name="takeover">Takeovers</Term> <small>newest first</small>
      </h2>
      {takeovers.length === 0 && (
        <p class="muted">None yet. A quorum replaces an operator that cheats or stops.</p>
      )}
      <div class="scroll">
        {takeovers.toReversed().map(({ ledger, epoch, operator, events }, index) => {
          const winner = events.find(({ kind }) => kind === "winner")?.operators[0];
          const verdict = events.findLast(({ kind }) => kind === "lottery")?.verdict;
          return (
            <details key={`${ledger}/${epoch}`} open={index === 0}>
              <summary>
                <b>Ledger {ledger}</b>: operator {operator} → {winner ?? "?"}
                <span
                  class={`status ${winner === undefined ? "frozen" : verdict === "fraud" ? "convicted" : "idle"}`}
                >
                  {winner === undefined ? "in progress" : (verdict ?? "handover")}
                </span>
              </summary>
              <ol class="timeline">
                {mergeAwards(events).map((event, eventIndex) => {
                  const [title, detail] = describeEvent(event);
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
