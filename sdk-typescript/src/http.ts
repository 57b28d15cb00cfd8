import { FormatError, ProblemError } from "./errors.js";
import { decodeJson, parseJsonText } from "./json.js";
import { runWithTimeout } from "./timeouts.js";

const MAX_RESPONSE_BYTES = 16 << 20;

async function readBoundedText(response: Response): Promise<string> {
  const reader = response.body?.getReader();
  const chunks: Uint8Array<ArrayBuffer>[] = [];
  let byteCount = 0;
  for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
    byteCount += chunk.value.length;
    if (byteCount > MAX_RESPONSE_BYTES)
      throw new FormatError(`response exceeds ${MAX_RESPONSE_BYTES} bytes`);
    chunks.push(chunk.value);
  }
  return new Blob(chunks).text();
}

export class HttpTransport {
  constructor(
    private readonly fetchFunction: typeof fetch,
    private readonly timeoutMs: number,
  ) {}

  /** Sends a GET, or a POST of JSON `body`. A problem document is thrown as ProblemError. */
  fetchText(url: string, body?: string, parent?: AbortSignal): Promise<string> {
    return runWithTimeout(this.timeoutMs, parent, async (signal) => {
      const response = await this.fetchFunction(url, {
        signal,
        // Only URLs that the chain signed may be contacted.
        redirect: "error",
        ...(body !== undefined && {
          method: "POST",
          body,
          headers: { "content-type": "application/json" },
        }),
      });
      const text = await readBoundedText(response);
      if (response.ok) return text;
      const { code, detail } = Object(parseJsonText(text));
      const retryAfterMs = Number(response.headers.get("retry-after")) * 1000 || 0;
      throw new ProblemError(decodeJson("ProblemCode", code), String(detail), retryAfterMs);
    });
  }
}
