import type { ComponentChildren } from "preact";

/** Shows one row per property of `rows`, with the property's name as its label. */
export function DefinitionList({ rows }: { rows: Record<string, ComponentChildren> }) {
  return (
    <dl class="rows">
      {Object.entries(rows).map(([label, value]) => (
        <div key={label}>
          <dt>{label}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}
