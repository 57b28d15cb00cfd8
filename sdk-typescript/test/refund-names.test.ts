import assert from "node:assert/strict";
import { test } from "node:test";
import { computeGatewayId } from "../src/ids.js";
import { createRefundMemo, formatRefundName, hasRefundName } from "../src/refunds.js";

const PAYMENT_ID = "01900000-0000-7000-8000-00000000000a";
/** As in the gateway's test of its derivations. */
const GATEWAY_ID = "5dc789f8-1d5e-85e5-b9e4-6c0b92b92730";

function isRepeat(savedId: string | undefined, refundId: string | undefined): boolean {
  const memo = createRefundMemo(formatRefundName(PAYMENT_ID, savedId));
  return hasRefundName(memo, formatRefundName(PAYMENT_ID, refundId));
}

test("a refund id equals the id that a gateway derives from it", () => {
  assert.ok(isRepeat(GATEWAY_ID, "order-17"));
  assert.ok(isRepeat("order-17", GATEWAY_ID));
  assert.ok(isRepeat("Order-17", "order-17"));
  assert.ok(isRepeat(GATEWAY_ID, "ORDER-17"));
  assert.ok(isRepeat("order-17", computeGatewayId("ORDER-17")));
  assert.ok(isRepeat(computeGatewayId("Rma-17"), "RMA-17"));
  assert.ok(isRepeat("rma-17", computeGatewayId("rMa-17")));
  assert.ok(isRepeat(computeGatewayId("ReturnItem-17"), "returnitem-17"));
  assert.ok(isRepeat(computeGatewayId("RETURNED-ITEM-17"), "Returned-Item-17"));
  assert.ok(!isRepeat(computeGatewayId("Rma-17"), "rmb-17"));
  assert.ok(isRepeat(undefined, undefined));
  assert.ok(!isRepeat(GATEWAY_ID, "order-18"));
  assert.ok(!isRepeat(GATEWAY_ID, computeGatewayId(GATEWAY_ID)));
  assert.ok(!isRepeat(GATEWAY_ID, undefined));
});
