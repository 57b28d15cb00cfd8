// Writes src/schema.generated.ts from docs/schema.md. With --check, fails if that file is stale.
import { readFileSync, writeFileSync } from "node:fs";

const inputFile = new URL("../../docs/schema.md", import.meta.url);
const outputFile = new URL("../src/schema.generated.ts", import.meta.url);

const SCALAR_TYPES: Record<string, string> = {
  boolean: "boolean",
  int: "number",
  long: "bigint",
  uuid: "string",
  string: "string",
  bytes: "string",
  hash: "string",
  public_key: "string",
  signature: "string",
  Address: "string",
};

function formatType(type: string): string {
  if (type.endsWith("[]")) return `${formatType(type.slice(0, -2))}[]`;
  return SCALAR_TYPES[type] ?? type.replaceAll(".", "_");
}

function convertToCamelCase(name: string): string {
  return name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase());
}

const declarations: string[] = [];
const definitions: string[] = [];
const names: string[] = [];
const hashedNames: string[] = [];

for (const section of readFileSync(inputFile, "utf8").split(/^### /m).slice(1)) {
  const name = section.slice(0, section.indexOf("\n"));
  if (name in SCALAR_TYPES) continue;
  const [columns, , ...rows] = section
    .split("\n")
    .filter((line) => line.startsWith("|"))
    .map((line) => line.replace(/[` ]/g, "").split("|").slice(1, -1) as [string, string, string]);
  let definition: object;
  if (columns?.[0] === "tag") {
    const variants = rows.map(
      ([, kind, type]) => `\n  | ({ kind: "${kind}" } & ${formatType(type)})`,
    );
    declarations.push(`export type ${formatType(name)} =${variants.join("")};`);
    definition = { variants: rows.map(([tag, kind, type]) => [Number(tag), kind, type]) };
  } else if (columns?.[0] === "ordinal") {
    const constants = rows.map(([, constant]) => constant);
    declarations.push(`export type ${formatType(name)} = "${constants.join('" | "')}";`);
    definition = { constants };
  } else {
    // A field of a later format is absent when it has its default.
    const properties = rows.map(
      ([field, type, since]) =>
        `  ${convertToCamelCase(field)}${type.endsWith("?") || Number(since) > 1 ? "?" : ""}: ${formatType(type.replace(/\?$/, ""))};\n`,
    );
    declarations.push(`export interface ${formatType(name)} {\n${properties.join("")}}`);
    const domain = /^Domain (\d+)\./m.exec(section)?.[1];
    if (domain) hashedNames.push(name);
    definition = {
      domain: domain && Number(domain),
      fields: rows.map(([field, type]) => [convertToCamelCase(field), field, type]),
      plainFieldCount:
        columns?.[2] === "since" ? rows.filter(([, , since]) => since === "1").length : undefined,
      formats: columns?.[2] === "since" ? rows.map(([, , since]) => Number(since)) : undefined,
    };
  }
  names.push(name);
  definitions.push(`  "${name}": ${JSON.stringify(definition)},\n`);
}

const output = `// Generated from docs/schema.md by "npm run generate". Do not edit.

${declarations.join("\n")}

/** Maps each name in docs/schema.md to its type. */
export interface Schema {
${names.map((name) => `  "${name}": ${formatType(name)};\n`).join("")}}

/** The records that have a hash domain. */
export type HashedName = "${hashedNames.join('" | "')}";

export type Definition =
  | {
      domain?: number;
      fields: [property: string, jsonProperty: string, type: string][];
      /** The number of leading fields of format 1, if the record has fields of later formats. */
      plainFieldCount?: number;
      /** The format that added each field, if any is later than 1. */
      formats?: number[];
    }
  | { variants: [tag: number, kind: string, type: string][] }
  | { constants: string[] };

export const DEFINITIONS: Record<keyof Schema, Definition> = {
${definitions.join("")}};
`;

if (!process.argv.includes("--check")) {
  writeFileSync(outputFile, output);
} else if (readFileSync(outputFile, "utf8") !== output) {
  console.error("schema.generated.ts differs from docs/schema.md: run npm run generate");
  process.exitCode = 1;
}
