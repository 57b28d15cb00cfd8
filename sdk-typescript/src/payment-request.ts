// docs/client-operations.md, "Payment requests".
import encodeQR from "qr";
import { v4 } from "uuid";
import { parseAddress } from "./address.js";
import { escapeText, FormatError } from "./errors.js";
import { hashRecord } from "./hashing.js";
import { parseId } from "./ids.js";
import type { RequestResult } from "./outcome-reader.js";
import { checkAmount, checkMemo, refuseUnknownProperties } from "./payment-fields.js";
import type { RequestTerms } from "./schema.generated.js";

export const MAX_ATTEMPT_COUNT = 255;
const PARAMETER_NAMES = ["amount", "expires", "nonce", "reference", "id"];
const MAX_URI_LENGTH = 1024;
const DEFAULT_LIFETIME_MS = 30 * 86_400_000;
const MAX_LIFETIME_MS = 90 * 86_400_000;
/** 9999-12-31T23:59:59Z */
const MAX_EXPIRY_SECONDS = 253_402_300_799;

export interface PaymentRequest {
  /** The hash of the other properties, so it is also their checksum. */
  id: string;
  to: string;
  amount: bigint;
  /** Becomes the payment's memo. */
  reference: string;
  /** In whole seconds, by the clock of the recipient's ledger. */
  expiresAt: Date;
  nonce: string;
}

type RequestFields = Omit<PaymentRequest, "id">;

export function getAttemptId(requestId: string, attempt: number): string {
  const lastByte = Number.parseInt(requestId.slice(-2), 16) ^ (attempt + 1);
  return requestId.slice(0, -2) + lastByte.toString(16).padStart(2, "0");
}

/** Whether a canonical id has the form of a payment request's. No id of an attempt has it. */
export function isPaymentRequestId(id: string): boolean {
  return id[14] === "8" && id.endsWith("0000");
}

/** Whether a canonical id has the form of an attempt's. */
export function isAttemptId(id: string): boolean {
  return isPaymentRequestId(`${id.slice(0, -2)}00`) && !isPaymentRequestId(id);
}

/** The id under which the recipient's ledger indexes the request's payment. */
export function getLookupId(requestId: string): string {
  return `${requestId.slice(0, 14)}f${requestId.slice(15)}`;
}

/** Whether a further attempt could pay twice, or could only fail in the same way. */
export function isLastAttempt(result: RequestResult): boolean {
  return "reason" in result
    ? result.reason === "request_expired" || result.reason === "already_paid"
    : result.status !== "expired";
}

export function getRequestTerms({ expiresAt, nonce }: RequestFields): RequestTerms {
  return { expires: BigInt(expiresAt.getTime() / 1000), nonce };
}

function computeId(fields: RequestFields): string {
  const { to: recipient, amount, reference } = fields;
  return computePaidRequestId({ recipient, amount, memo: reference }, getRequestTerms(fields));
}

/** Returns the id of the request that a transfer with these fields and terms pays. */
export function computePaidRequestId(
  { recipient, amount, memo: reference }: { recipient: string; amount: bigint; memo: string },
  terms: RequestTerms,
): string {
  const digits = hashRecord("RequestTerms.IdInput", { recipient, amount, reference, terms });
  const variant = ((Number.parseInt(digits.charAt(16), 16) & 3) | 8).toString(16);
  return digits.replace(
    /^(.{8})(.{4}).(.{3}).(.{3})(?<node>.{8}).*/,
    `$1-$2-8$3-${variant}$4-$<node>0000`,
  );
}

/** Validates the fields, and returns their canonical form with its id. */
function completeRequest(fields: RequestFields): PaymentRequest {
  const { to, amount, reference, expiresAt, nonce, ...remainder } = fields;
  refuseUnknownProperties(remainder);
  parseAddress(to);
  checkAmount(amount);
  checkMemo(reference, "reference");
  if (reference.includes("\ufffd"))
    throw new FormatError("reference contains U+FFFD, so it was decoded with a wrong encoding");
  const seconds = expiresAt instanceof Date ? Math.floor(expiresAt.getTime() / 1000) : Number.NaN;
  if (!(seconds >= 0 && seconds <= MAX_EXPIRY_SECONDS))
    throw new FormatError("expiresAt is not a Date from the year 1970 to 9999");
  const canonical = {
    to: to.toLowerCase(),
    amount,
    reference,
    expiresAt: new Date(seconds * 1000),
    nonce: parseId(nonce),
  };
  return { id: computeId(canonical), ...canonical };
}

/** Validates a request, and returns its canonical form. */
export function normalizePaymentRequest({ id, ...fields }: PaymentRequest): PaymentRequest {
  const request = completeRequest(fields);
  if (parseId(id) !== request.id)
    throw new FormatError(`request does not match its id=${id}: it was changed or cut off`);
  return request;
}

/** expiresAt defaults to 30 days from now, and may be at most 90 days away. */
export function createPaymentRequest(fields: {
  to: string;
  amount: bigint;
  reference?: string;
  expiresAt?: Date;
}): PaymentRequest {
  const { reference = "", expiresAt = new Date(Date.now() + DEFAULT_LIFETIME_MS) } = fields;
  const request = completeRequest({ nonce: v4(), ...fields, reference, expiresAt });
  if (expiresAt.getTime() > Date.now() + MAX_LIFETIME_MS)
    throw new FormatError(`expiresAt=${expiresAt.toISOString()} is more than 90 days away`);
  return request;
}

export function formatPaymentUri(request: PaymentRequest): string {
  const { id, to, amount, reference, expiresAt, nonce } = normalizePaymentRequest(request);
  const encodedReference = encodeURIComponent(reference).replace(
    /[!'()*]/g,
    (character) => `%${character.charCodeAt(0).toString(16).toUpperCase()}`,
  );
  return [
    `tarnwell:${to}?amount=${amount}&expires=${expiresAt.getTime() / 1000}&nonce=${nonce}`,
    reference && `&reference=${encodedReference}`,
    `&id=${id}`,
  ].join("");
}

/** URLSearchParams would read a plus as a space, and replace invalid UTF-8. */
function parseParameters(query: string): Map<string, string> {
  const parameters = new Map<string, string>();
  for (const parameter of query.split("&")) {
    const [, rawName = parameter, value = ""] = /^([^=]*)=(.*)$/.exec(parameter) ?? [];
    const name = rawName.toLowerCase();
    if (!PARAMETER_NAMES.includes(name) || parameters.has(name))
      throw new FormatError(`URI has an unknown or repeated parameter=${escapeText(name)}`);
    try {
      parameters.set(name, decodeURIComponent(value));
    } catch {
      throw new FormatError(`URI parameter=${name} is not percent-encoded UTF-8`);
    }
  }
  return parameters;
}

export function parsePaymentUri(uri: string): PaymentRequest {
  if (uri.length > MAX_URI_LENGTH)
    throw new FormatError(`URI has length=${uri.length}, at most ${MAX_URI_LENGTH} is allowed`);
  const [, to = "", query] = /^tarnwell:(?:\/\/)?([^?#]*)\?([!"$-~]*)$/i.exec(uri.trim()) ?? [];
  if (query === undefined)
    throw new FormatError("URI does not have the form tarnwell:ADDRESS?amount=N&...&id=UUID");
  const parameters = parseParameters(query);
  if (parameters.has("id") && !parameters.has("nonce"))
    throw new FormatError(
      "URI has no nonce: it is from before release 0.3.0, so ask for a new one",
    );
  const getParameter = (name: string) => {
    const text = parameters.get(name);
    if (text === undefined) throw new FormatError(`URI lacks parameter=${name}: it may be cut off`);
    return text;
  };
  const parseInteger = (name: string) => {
    if (!/^(0|[1-9]\d{0,18})$/.test(getParameter(name)))
      throw new FormatError(`URI parameter=${name} is not a decimal integer`);
    return BigInt(getParameter(name));
  };
  return normalizePaymentRequest({
    id: getParameter("id"),
    to,
    amount: parseInteger("amount"),
    reference: parameters.get("reference") ?? "",
    expiresAt: new Date(Number(parseInteger("expires")) * 1000),
    nonce: getParameter("nonce"),
  });
}

/** Returns an SVG document with the QR code of a payment URI or an address. */
export function formatQrCodeSvg(text: string): string {
  return encodeQR(text, "svg", { border: 4 });
}
