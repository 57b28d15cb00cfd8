# The gateway exited on a full disk

**Found by** a tester's script `gateway-exits-on-full-disk`.

**How it showed.** The first failed write of a cursor ended the process, and with it every route.

**Cause.** Any `IOException` of that write was fatal.

**Fix.** It is logged once and retried. An old cursor only repeats deliveries.

**Tests.** `GatewayIT.unwritableCursorStopsNothing`.
