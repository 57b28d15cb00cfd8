import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import { waitUntil } from "../../sdk-typescript/test/cluster.js";
import { NodePoller } from "../src/explorer/node-poller.js";
import type { LedgerSummary } from "../src/overview.js";

const DECODED_BYTES = 200 << 20;

// It contacts only its own loopback server.
test("the explorer polls only participants at a plain origin, and stops reading at its limit", async (context) => {
  const body = gzipSync(Buffer.alloc(DECODED_BYTES, "x"));
  const paths: (string | undefined)[] = [];
  const server = createServer((request, response) => {
    paths.push(request.url);
    response.writeHead(200, { "content-encoding": "gzip", connection: "close" }).end(body);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const readChunk = context.mock.method(ReadableStreamDefaultReader.prototype, "read");
  const network = {
    operators: [
      { id: 0, api_url: `${url}/internal/action?suffix=`, convicted: false },
      { id: 1, api_url: url, convicted: true },
      { id: 2, api_url: url, convicted: false },
      { id: 3, api_url: url, convicted: false },
    ],
    ledgers: [{ operator: 0, members: [1, 2] } as LedgerSummary],
    history: { blocks: [], takeovers: [] },
  };
  new NodePoller("https://chain.example").pollNodes(network);
  const poller = new NodePoller(url);
  poller.pollNodes(network);
  await waitUntil(async () => poller.isUnreachable(2));

  assert.deepEqual(paths, ["/metrics"]);
  const chunks = await Promise.all(readChunk.mock.calls.map(({ result }) => result));
  const readByteCount = chunks.reduce((sum, chunk) => sum + (chunk?.value?.length ?? 0), 0);
  assert.ok(readByteCount > 1 << 20 && readByteCount < 2 << 20, `readByteCount=${readByteCount}`);
  poller.pollNodes({ ...network, operators: [], ledgers: [] });
  assert.equal(poller.traffic.at(-1)?.requestsPerSecond, null);
});
