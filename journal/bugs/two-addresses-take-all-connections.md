# Two addresses could take all client connections, or all call slots of a ledger

**Status:** fixed

**How it showed.** The list of promises named the connections: two addresses with 4,096 each fill the default of 8,192. Reading the code for the same mistake found the call slots, and a test showed both.

**Cause.** Each limit had a fixed cap, which the second address reached. A ledger admitted no call once an eighth of the slots was left; one address got two thirds, and the next one the rest.

**Fix.** At the limit, a new connection replaces the longest idle one of the address that has the most. An address gets further slots of a ledger only while it holds less than four times what stays free above that eighth.

**Rejected.** A lower cap per address: it throttles a gateway, and only raises the number of addresses that a flood needs.

**Cost.** At the limit, each accept compares the addresses and one address's connections. A client that loses a connection connects again.

**Tests.** `ClientIsolationTest.twoAddressesLeaveConnectionsForOthers` and `twoAddressesLeaveCallSlotsOfALedgerForOthers`.
