import type { Action, NetworkClient, RequestResult, WalletKey } from "../src/index.js";
import { Wallet } from "../src/index.js";
import { RequestSigner } from "../src/request-signer.js";

/** Signs and sends a transfer under any id, without the checks of sendPayment, as another client can. */
export async function sendRawTransfer(
  client: NetworkClient,
  key: WalletKey,
  { id, to, amount, memo = "" }: { id: string; to: string; amount: bigint; memo?: string },
  timeoutMs?: number,
): Promise<RequestResult> {
  const action: Action = { kind: "transfer", recipient: to, amount, maxFee: 1n, memo };
  return sendRawAction(client, key, id, action, timeoutMs);
}

/** As sendRawTransfer, for any action. */
export async function sendRawAction(
  client: NetworkClient,
  key: WalletKey,
  id: string,
  action: Action,
  timeoutMs?: number,
): Promise<RequestResult> {
  const wallet = new Wallet(client, key);
  const expiry = (await client.getHead(key.ledger)).chainHeight + 30n;
  const signer = new RequestSigner(key.seed, client.network.networkId);
  const signed = await signer.signAlone({ wallet: wallet.address, id, expiry, action });
  return wallet.sendRequest(signed, { timeoutMs });
}
