import type { LedgerSummary, Overview } from "../overview.js";
import type { NodePoller } from "./node-poller.js";

const WIDTH = 640;
const HEIGHT = 400;
/** Above this, a ring and the edges of all quorums become unreadable. */
const MAX_RING_NODES = 20;

const LEGEND = {
  serving: "running",
  degraded: "running, but its ledger is stalled",
  unreachable: "does not answer this browser",
  convicted: "caught cheating",
  idle: "no ledger",
};

/** A degraded ledger lacks a member, which is no fault of its operator. */
function selectStatus(operated: LedgerSummary[], isConvicted: boolean, isUnreachable: boolean) {
  if (operated.some(({ health }) => health === "unknown")) return "unknown";
  if (isUnreachable) return "unreachable";
  if (operated.some(({ health }) => health === "stalled")) return "degraded";
  if (operated.length > 0) return "serving";
  return isConvicted ? "convicted" : "idle";
}

function createLayout(nodeCount: number) {
  if (nodeCount <= MAX_RING_NODES) {
    return {
      radius: Math.min(22, 300 / nodeCount),
      getPosition(index: number) {
        const angle = (2 * Math.PI * index) / nodeCount;
        return { x: WIDTH / 2 + 250 * Math.sin(angle), y: HEIGHT / 2 - 155 * Math.cos(angle) };
      },
    };
  }
  const columnCount = Math.ceil(Math.sqrt((nodeCount * WIDTH) / HEIGHT));
  const cellWidth = WIDTH / columnCount;
  const cellHeight = HEIGHT / Math.ceil(nodeCount / columnCount);
  return {
    radius: Math.min(22, Math.min(cellWidth, cellHeight) * 0.44),
    getPosition: (index: number) => ({
      x: ((index % columnCount) + 0.5) * cellWidth,
      y: (Math.floor(index / columnCount) + 0.5) * cellHeight,
    }),
  };
}

interface Props {
  overview: Overview;
  poller: NodePoller;
  selected: LedgerSummary;
  onSelect(ledger: number): void;
}

export function NetworkMap({
  overview: { operators, ledgers },
  poller,
  selected,
  onSelect,
}: Props) {
  const { radius, getPosition } = createLayout(operators.length);
  const isRing = operators.length <= MAX_RING_NODES;
  const ledgersByOperator = Map.groupBy(ledgers, (ledger) => ledger.operator);
  const formatEdges = ({ operator, leader, members }: LedgerSummary) => {
    const start = getPosition(leader < 0 ? operator : leader);
    return members
      .map(getPosition)
      .map(({ x, y }) => `M${start.x} ${start.y}L${x} ${y}`)
      .join("");
  };
  return (
    <>
      <svg
        class={isRing ? "map" : "map dense"}
        viewBox={`0 0 ${WIDTH} ${HEIGHT}`}
        role="img"
        aria-label="Operators, their ledgers, and the selected ledger's quorum"
      >
        {isRing && <path class="edge" d={ledgers.map(formatEdges).join("")} />}
        <path class="edge selected" d={formatEdges(selected)} />
        {operators.map(({ id, convicted }) => {
          const operated = ledgersByOperator.get(id) ?? [];
          const status = selectStatus(operated, convicted, poller.isUnreachable(id));
          const isParticipant = id === selected.operator || selected.members.includes(id);
          const role = id === selected.leader ? "leader" : isParticipant ? "member" : "";
          const label = operated.length
            ? `ledger ${operated.map((ledger) => ledger.id).join(", ")}`
            : "no ledger";
          // A repeated click steps through the operator's ledgers.
          const next = operated[(operated.indexOf(selected) + 1) % operated.length];
          const { x, y } = getPosition(id);
          return (
            // biome-ignore lint/a11y/noStaticElementInteractions: the ledger table has the same action as buttons
            <g
              key={id}
              class={`node ${status} ${role}`}
              transform={`translate(${x} ${y})`}
              onClick={() => next && onSelect(next.id)}
            >
              <title>{`Operator ${id}: ${label}, ${status === "unknown" ? status : LEGEND[status]}`}</title>
              <circle r={radius} />
              <text font-size={radius * 0.8}>{id}</text>
              {isRing && (
                <text class="caption" y={(y < HEIGHT / 2 ? -1 : 1) * (radius + 12)}>
                  {label}
                </text>
              )}
            </g>
          );
        })}
      </svg>
      <p class="legend">
        {Object.entries(LEGEND).map(([status, label]) => (
          <span key={status} class={`status ${status}`}>
            {label}
          </span>
        ))}
      </p>
    </>
  );
}
