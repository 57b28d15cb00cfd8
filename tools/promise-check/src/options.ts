import { randomInt } from "node:crypto";
import { parseArgs } from "node:util";

export const USAGE = `Usage: bin/promise-check [--minutes N] [--seed N] [--operators N] [--block-ms N] [--rate N]
       bin/promise-check --shared DIR --minutes N [--byzantine I,I] [--absent I,I]
                         [--resigning I,I] [--partitions F] [--faults F]
       bin/promise-check --runbook [--quorum-size N] [--seed N] [--operators N] [--rate N]
Checks the promises of docs/promises.md on a temporary network under faults.
  --minutes N      Every kind of fault once, and more until N minutes have passed
                   (default: two rounds)
  --seed N         Seeds the keys, traffic and faults (default: random)
  --operators N    6 or more (default: 6, or 12 with --minutes)
  --block-ms N     The block interval (default: 2000, or 3000 with --minutes)
  --rate N         Operations per second (default: 20, or 50 with --minutes)
  --runbook        Loses most disks of a quorum instead, and follows the runbook in a random order
  --quorum-size N  With --runbook, 3, 5 or 7 (default: 3). --operators defaults to 3 more
  --shared DIR     Checks the running, unused network of this "tarnwell-lab prepare" directory
                   instead. You start its servers and inject its faults.
  --byzantine I,I  With --shared, the operators that you make cheat (default: none)
  --absent I,I     With --shared, those that you keep away for silence_blocks or more (default: none)
  --resigning I,I  With --shared, those that you tell to resign (default: none)
  --partitions F   With --shared, a JSON file of your partitions, read when the load ends
  --faults F       The same, of your one-way partitions, overloads and silences
Exit code: 0 no violation, 1 a violation, 2 invalid arguments.`;

export function parseOptions() {
  const text = { type: "string" } as const;
  const { values } = parseArgs({
    options: {
      minutes: text,
      seed: text,
      operators: text,
      "block-ms": text,
      rate: text,
      shared: text,
      byzantine: text,
      absent: text,
      resigning: text,
      partitions: text,
      faults: text,
      "quorum-size": text,
      runbook: { type: "boolean" },
      help: { type: "boolean" },
    },
  });
  if (values.help) {
    console.log(USAGE);
    process.exit(0);
  }
  const getInteger = (
    name: Exclude<keyof typeof values, "help" | "runbook">,
    minimum: number,
    fallback: number,
  ) => {
    const value = Number(values[name] ?? fallback);
    if (!Number.isSafeInteger(value) || value < minimum)
      throw new Error(`--${name}=${values[name]} must be an integer of at least ${minimum}`);
    return value;
  };
  const minutes = getInteger("minutes", 0, 0);
  if (values.shared !== undefined) {
    if (minutes === 0) throw new Error("--shared requires --minutes of at least 1");
    if (values.operators ?? values["block-ms"])
      throw new Error("--shared excludes --operators and --block-ms, which its network fixes");
  } else if (
    values.byzantine ??
    values.absent ??
    values.resigning ??
    values.partitions ??
    values.faults
  ) {
    throw new Error(
      "--byzantine, --absent, --resigning, --partitions and --faults require --shared",
    );
  }
  const quorumSize = getInteger("quorum-size", 3, 3);
  if (![3, 5, 7].includes(quorumSize))
    throw new Error(`--quorum-size=${quorumSize} must be 3, 5 or 7`);
  if (values.runbook && (values.shared ?? values.minutes ?? values["block-ms"]))
    throw new Error("--runbook excludes --shared, --minutes and --block-ms");
  if (values["quorum-size"] && !values.runbook) throw new Error("--quorum-size requires --runbook");
  const getOperators = (name: "byzantine" | "absent" | "resigning") => {
    const list = values[name];
    if (list !== undefined && !/^\d+(,\d+)*$/.test(list))
      throw new Error(`--${name}=${list} must be a list of operator indexes`);
    return list?.split(",").map(Number) ?? [];
  };
  return {
    sharedDirectory: values.shared,
    partitionsFile: values.partitions,
    faultsFile: values.faults,
    byzantineOperators: getOperators("byzantine"),
    resigningOperators: getOperators("resigning"),
    absentOperators: getOperators("absent"),
    minutes,
    seed: getInteger("seed", 0, randomInt(1e9)),
    followsRunbook: values.runbook ?? false,
    quorumSize,
    operatorCount: getInteger("operators", quorumSize + 3, minutes ? 12 : quorumSize + 3),
    blockIntervalMs: getInteger("block-ms", 500, minutes ? 3000 : 2000),
    ratePerSecond: getInteger("rate", 1, minutes ? 50 : 20),
  };
}

export type Options = ReturnType<typeof parseOptions>;
