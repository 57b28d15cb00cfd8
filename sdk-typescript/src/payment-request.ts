// docs/client.md, "Payment requests".
import encodeQR from "qr";
import { parseAddress } from "./address.js";
import { FormatError } from "./errors.js";
import { createRequestId, parseId } from "./ids.js";
import { checkAmount, checkMemo, refuseUnknownProperties } from "./payment-fields.js";

export const MAX_ATTEMPT_COUNT = 256;
const PARAMETER_NAMES = ["id", "amount", "reference", "expires"];
/** 9999-12-31T23:59:59Z */
const MAX_EXPIRY_SECONDS = 253_402_300_799;

export interface PaymentRequest {
  /** Its last byte is 0. A payment's id has the number of its attempt there. */
  id: string;
  to: string;
  amount: bigint;
  /** Becomes the payment's memo. */
  reference: string;
  /** In whole seconds. */
  expiresAt?: Date;
}

export function getAttemptId({ id }: Pick<PaymentRequest, "id">, attempt: number): string {
  return id.slice(0, -2) + attempt.toString(16).padStart(2, "0");
}

/** Validates a request, and returns its canonical form. */
export function normalizePaymentRequest(request: PaymentRequest): PaymentRequest {
  const { id, to, amount, reference, expiresAt, ...remainder } = request;
  refuseUnknownProperties(remainder);
  if (!parseId(id).endsWith("00")) throw new FormatError(`request id=${id} does not end in 00`);
  parseAddress(to);
  checkAmount(amount);
  checkMemo(reference, "reference");
  const canonical = { id: parseId(id), to: to.toLowerCase(), amount, reference };
  if (expiresAt === undefined) return canonical;
  const seconds = expiresAt instanceof Date ? Math.floor(expiresAt.getTime() / 1000) : Number.NaN;
  if (!(seconds >= 0 && seconds <= MAX_EXPIRY_SECONDS))
    throw new FormatError("expiresAt is not a Date from the year 1970 to 9999");
  return { ...canonical, expiresAt: new Date(seconds * 1000) };
}

export function createPaymentRequest(
  fields: Omit<PaymentRequest, "id" | "reference"> & { reference?: string },
): PaymentRequest {
  const id = getAttemptId({ id: createRequestId() }, 0);
  return normalizePaymentRequest({ id, ...fields, reference: fields.reference ?? "" });
}

export function formatPaymentUri(request: PaymentRequest): string {
  const { id, to, amount, reference, expiresAt } = normalizePaymentRequest(request);
  const encodedReference = encodeURIComponent(reference).replace(
    /[!'()*]/g,
    (character) => `%${character.charCodeAt(0).toString(16).toUpperCase()}`,
  );
  return [
    `tarnwell:${to}?id=${id}&amount=${amount}`,
    reference && `&reference=${encodedReference}`,
    expiresAt && `&expires=${expiresAt.getTime() / 1000}`,
  ].join("");
}

export function parsePaymentUri(uri: string): PaymentRequest {
  const [, to = "", query] = /^tarnwell:([^?#]*)\?([!"$-~]*)$/i.exec(uri) ?? [];
  if (query === undefined)
    throw new FormatError("URI does not have the form tarnwell:ADDRESS?id=UUID&amount=N");
  // URLSearchParams would read a plus as a space, and replace invalid UTF-8.
  const parameters = new Map<string, string>();
  for (const parameter of query.split("&")) {
    const [, name = "", value = ""] = /^([a-z]+)=(.*)$/.exec(parameter) ?? [];
    if (!PARAMETER_NAMES.includes(name) || parameters.has(name))
      throw new FormatError(`URI has an unknown or repeated parameter=${name}`);
    try {
      parameters.set(name, decodeURIComponent(value));
    } catch {
      throw new FormatError(`URI parameter=${name} is not percent-encoded UTF-8`);
    }
  }
  const parseInteger = (name: string) => {
    const text = parameters.get(name) ?? "";
    if (!/^(0|[1-9]\d{0,18})$/.test(text))
      throw new FormatError(`URI parameter=${name} is not a decimal integer`);
    return BigInt(text);
  };
  return normalizePaymentRequest({
    id: parameters.get("id") ?? "",
    to,
    amount: parseInteger("amount"),
    reference: parameters.get("reference") ?? "",
    expiresAt: parameters.has("expires")
      ? new Date(Number(parseInteger("expires")) * 1000)
      : undefined,
  });
}

/** Returns an SVG document with the QR code of a payment URI or an address. */
export function formatQrCodeSvg(text: string): string {
  return encodeQR(text, "svg", { border: 4 });
}
