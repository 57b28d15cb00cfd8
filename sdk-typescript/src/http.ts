import { FormatError, ProblemError } from "./errors.js";
import { decodeJson } from "./json.js";
import { parseJsonText } from "./json-text.js";
import { runWithTimeout } from "./timeouts.js";

const MAX_DOCUMENT_BYTES = 16 << 20;

async function readChunks(response: Response, onChunk: (text: string) => void): Promise<void> {
  const reader = response.body?.getReader();
  const decoder = new TextDecoder("utf-8", { fatal: true });
  for (let isDone = !reader; !isDone; ) {
    const chunk = await reader?.read();
    isDone = chunk?.done ?? true;
    let text: string;
    try {
      text = decoder.decode(chunk?.value, { stream: !isDone });
    } catch {
      throw new FormatError("response is not valid UTF-8");
    }
    onChunk(text);
  }
}

function checkLength(text: string, maxLength: number): void {
  if (text.length > maxLength) throw new FormatError(`response exceeds maxLength=${maxLength}`);
}

/** Every request has a timeout, follows no redirect, and buffers a bounded, decompressed length. */
export class HttpTransport {
  constructor(
    private readonly fetchFunction: typeof fetch,
    readonly timeoutMs: number,
    private readonly maxLength = MAX_DOCUMENT_BYTES,
  ) {}

  /** Sends a GET, or a POST of JSON `body`. A problem document is thrown as ProblemError. */
  fetchText(url: string, body?: string, parent?: AbortSignal): Promise<string> {
    return runWithTimeout(this.timeoutMs, parent, async (signal) =>
      this.#readText(await this.#sendRequest(url, body, signal)),
    );
  }

  /** Like fetchText, but passes each line of the response to onLine as it arrives. */
  fetchLines(
    url: string,
    body: string,
    onLine: (line: string) => void,
    parent: AbortSignal,
  ): Promise<void> {
    return runWithTimeout(this.timeoutMs, parent, async (signal) => {
      let partialLine = "";
      await readChunks(await this.#sendRequest(url, body, signal), (text) => {
        const lines = text.split("\n");
        lines[0] = partialLine + lines[0];
        checkLength(lines[0], this.maxLength);
        partialLine = lines.pop() as string;
        for (const line of lines) onLine(line);
      });
      if (partialLine) onLine(partialLine);
    });
  }

  async #sendRequest(url: string, body: string | undefined, signal: AbortSignal) {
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
    if (response.ok) return response;
    try {
      const { type, code, detail } = Object(parseJsonText(await this.#readText(response)));
      const problemCode = decodeJson("ProblemCode", code);
      if (type !== `urn:tarnwell:problem:${problemCode}`)
        throw new FormatError(`type does not belong to code=${problemCode}`);
      const retryAfterMs = Number(response.headers.get("retry-after")) * 1000 || 0;
      throw new ProblemError(problemCode, String(detail), { retryAfterMs });
    } catch (error) {
      if (!(error instanceof FormatError)) throw error;
      // A reverse proxy answers for a server that is down, with a body in any format.
      const code = response.status === 413 ? "too_large" : "unavailable";
      throw new ProblemError(code, `url=${url} answered status=${response.status}`);
    }
  }

  async #readText(response: Response): Promise<string> {
    let text = "";
    await readChunks(response, (chunk) => {
      text += chunk;
      checkLength(text, this.maxLength);
    });
    return text;
  }
}
