// Pays in the page of a network that `tarnwell genesis` wrote, where every listener has TLS.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash, randomInt, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import {
  env,
  LAUNCHER,
  runProgram,
  runTarnwell,
  waitUntil,
} from "../../sdk-typescript/test/cluster.js";
import { launchBrowser, openPage } from "./browser.js";
import {
  chooseKeyFile,
  clickButton,
  createWallet,
  fillNewPassphrase,
  submitPayment,
  waitForAttempt,
  waitForBalance,
} from "./wallet-driver.js";

const OPERATOR_COUNT = 4;

/** Below the ephemeral range, so that no outgoing connection takes a port before its node starts. */
const [FIRST_PORT, END_PORT] = [7000, 10_000];

/** Returns hosts whose port and the next one are free. */
async function findFreeHosts(count: number): Promise<string[]> {
  const servers: ReturnType<typeof createServer>[] = [];
  const bindPort = async (port: number) => {
    const server = createServer().listen(port, "127.0.0.1");
    servers.push(server);
    return once(server, "listening").then(
      () => true,
      () => false,
    );
  };
  const hosts: string[] = [];
  while (hosts.length < count) {
    const port = randomInt(FIRST_PORT, END_PORT);
    if ((await bindPort(port)) && (await bindPort(port + 1))) hosts.push(`127.0.0.1:${port}`);
  }
  for (const server of servers) server.close();
  return hosts;
}

function hashCertificateKey(directory: string): string {
  const { publicKey } = new X509Certificate(readFileSync(join(directory, "tls-certificate.pem")));
  return createHash("sha256")
    .update(publicKey.export({ type: "spki", format: "der" }))
    .digest("base64");
}

test("the wallet, the explorer and the SDK work over HTTPS", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "tarnwell-https-"));
  const [chainHost, ...operatorHosts] = await findFreeHosts(1 + OPERATOR_COUNT);
  const written = await runTarnwell(
    "genesis",
    `--dir=${directory}`,
    `--chain-host=${chainHost}`,
    `--operator-hosts=${operatorHosts}`,
    "--quorum-size=3",
    "--block-interval=2s",
  );
  const processDirectories: string[] = [written.chain, ...written.operators].map(
    (row) => row.directory,
  );
  const children = processDirectories.map((cwd, index) =>
    spawn(LAUNCHER, [index === 0 ? "chain" : "node", "--config=config.json"], {
      cwd,
      env,
      stdio: "ignore",
    }),
  );
  const exits = children.map((child) => once(child, "exit"));
  context.after(async () => {
    for (const child of children) child.kill("SIGKILL");
    await Promise.all(exits);
    rmSync(directory, { recursive: true });
  });
  // The browser accepts exactly this network's certificates.
  const browser = await launchBrowser(
    `--ignore-certificate-errors-spki-list=${processDirectories.map(hashCertificateKey)}`,
  );
  context.after(() => browser.close());

  const errors: string[] = [];
  const url = `https://${chainHost}`;
  const explorer = await openPage(browser, "about:blank", errors);
  await waitUntil(async () => (await explorer.goto(url).catch(() => null))?.ok() ?? false);
  await explorer.getByText(`${OPERATOR_COUNT} of ${OPERATOR_COUNT}`).waitFor();
  await explorer.locator("#ledger-details").getByText("certificate verified").waitFor();
  await explorer.locator("#ledgers progress").first().waitFor();

  const payee = await openPage(browser, `${url}/#wallet`, errors);
  const address = await createWallet(payee, 1);
  const payer = await openPage(browser, `${url}/#wallet`, errors);
  const keyFile = join(directory, "secrets/operator-0.key");
  await chooseKeyFile(payer, keyFile);
  await fillNewPassphrase(payer.locator("#import"));
  await clickButton(payer, "Import wallet");
  await submitPayment(payer, address, "700");
  await waitForAttempt(payer, /Completed/);
  await waitForBalance(payee, "700");

  const example = fileURLToPath(new URL("../../sdk-typescript/examples/pay.mjs", import.meta.url));
  await runProgram(
    process.execPath,
    [example, "network.json", keyFile, address, "50", "receipt.json"],
    {
      cwd: directory,
      env: { ...process.env, NODE_EXTRA_CA_CERTS: "ca.pem" },
    },
  );
  await waitForBalance(payee, "750");
  assert.deepEqual(errors, []);
});
