// The defaults of docs/encoding.md, "Fields of format 2". A canonical record omits them.
import { DEFINITIONS, type Schema } from "./schema.generated.js";

const SCALAR_DEFAULTS: Record<string, unknown> = {
  boolean: false,
  int: 0,
  long: 0n,
  string: "",
  bytes: "",
};

export function getDefaultValue(type: string): unknown {
  if (type.endsWith("?")) return undefined;
  if (type.endsWith("[]")) return [];
  const definition = DEFINITIONS[type as keyof Schema];
  return definition && "constants" in definition ? definition.constants[0] : SCALAR_DEFAULTS[type];
}

export function isDefaultValue(type: string, value: unknown): boolean {
  if (type.endsWith("[]") && Array.isArray(value)) return value.length === 0;
  return value === undefined || value === getDefaultValue(type);
}
