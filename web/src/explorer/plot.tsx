import { useEffect, useRef } from "preact/hooks";
import UPlot from "uplot";
import { formatCompact, formatTime } from "../formatting.js";

const HEIGHT = 150;
/** In seconds or blocks. It keeps the first few points from filling the plot. */
const MIN_X_SPAN = 20;
const AXIS_STYLE = {
  stroke: "#667085",
  grid: { stroke: "#eaecf0", width: 1 },
  ticks: { show: false },
  font: "11px system-ui, sans-serif",
};

export interface PlotSeries {
  label: string;
  color: string;
  values: (number | null)[];
}

interface Props {
  xValues: number[];
  series: PlotSeries[];
  /** Draws stacked bars over block heights up to this capacity, instead of lines over time. */
  barCapacity?: number;
  isLogarithmic?: boolean;
}

export function Plot({ xValues, series, barCapacity, isLogarithmic }: Props) {
  const container = useRef<HTMLDivElement>(null);
  const plot = useRef<UPlot | null>(null);
  const isBars = barCapacity !== undefined;
  useEffect(() => {
    const element = container.current as HTMLDivElement;
    const instance = new UPlot(
      {
        width: element.clientWidth,
        height: HEIGHT,
        legend: { show: false },
        cursor: { show: false },
        padding: [8, 26, 0, 0],
        scales: {
          x: {
            time: !isBars,
            range: ({ data: [values] }) => {
              const first = values[0] ?? (isBars ? 1 : Date.now() / 1000);
              return [
                first - 0.5,
                Math.max(values[values.length - 1] ?? 0, first + MIN_X_SPAN) + 0.5,
              ];
            },
          },
          y: isLogarithmic
            ? {
                distr: 3,
                range: (_, min, max) => [
                  10 ** Math.floor(Math.log10(Math.min(min || 1, 1))),
                  10 ** Math.ceil(Math.log10(Math.max(max, 10))),
                ],
              }
            : { range: (_, __, max) => [0, barCapacity ?? (max * 1.1 || 1)] },
        },
        axes: [
          {
            ...AXIS_STYLE,
            size: 24,
            space: 70,
            values: (_, ticks) => ticks.map((tick) => (isBars ? tick : formatTime(tick * 1000))),
          },
          {
            ...AXIS_STYLE,
            size: 42,
            ...(isLogarithmic && {
              splits: (_, __, min, max) =>
                Array.from(
                  { length: Math.round(Math.log10(max / min)) + 1 },
                  (_, exponent) => min * 10 ** exponent,
                ),
              filter: (_, ticks) => ticks,
            }),
            values: (_, ticks) => ticks.map(formatCompact),
          },
        ],
        series: [
          {},
          ...series.map(({ color }) =>
            isBars
              ? {
                  fill: color,
                  width: 0,
                  paths: UPlot.paths.bars?.({ size: [0.8] }),
                  points: { show: false },
                }
              : { stroke: color, width: 2, points: { show: true, size: 3, fill: color } },
          ),
        ],
      },
      [[], ...series.map(() => [])],
      element,
    );
    plot.current = instance;
    const observer = new ResizeObserver(
      () => element.clientWidth && instance.setSize({ width: element.clientWidth, height: HEIGHT }),
    );
    observer.observe(element);
    return () => {
      observer.disconnect();
      instance.destroy();
    };
  }, [barCapacity, isLogarithmic]);
  useEffect(() => {
    // A stacked bar is its series plus all later ones, which are then drawn over it.
    const stackValues = (first: number) =>
      xValues.map((_, index) =>
        series.slice(first).reduce((sum, { values }) => sum + (values[index] ?? 0), 0),
      );
    plot.current?.setData([
      xValues,
      ...series.map(({ values }, index) => (isBars ? stackValues(index) : values)),
    ]);
  });
  return (
    <>
      <div class="plot" ref={container} />
      <p class="legend">
        {series.map(({ label, color }) => (
          <span key={label} class="status" style={{ "--color": color }}>
            {label}
          </span>
        ))}
      </p>
    </>
  );
}
