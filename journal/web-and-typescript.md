# The TypeScript SDK and the explorer

## Testing the docs with a second client

The SDK was written from `docs/` and `test-vectors/`, without the Java protocol or client sources. It passed all vectors
and its cluster tests on the first run. The docs lacked two facts, both found by running the command line: the key file
format and the memo limit of 128 bytes (the guess was 256). `client.md` now has both.

- **Types.** Hand-written codecs for about 100 records would drift. A script generates types and field tables from
  `schema.md`, and one interpreter per form walks them. A stale table fails the build.
- **Signatures.** `@noble/curves` verifies with the cofactored equation even with `zip215: false`, so it accepts crafted
  signatures that replicas refuse. The SDK evaluates the documented equation with the library's point operations.
- **Ids.** `sendPayment` takes no id. With one, a caller could sign it twice, and safety would need a scan of the whole history
  before each payment. `preparePayment` and `sendRequest` give idempotence without that. This was a mistake:
  JavaScript callers passed an id anyway, it was ignored, and they paid twice. See [typescript-defects.md](typescript-defects.md).
- **Event stream.** It uses `Read` and `Watch` calls instead of server-sent events. An idle stream proves nothing, so a
  periodic linearizable read is needed anyway, and that read already follows takeovers and escalates.

## Where the explorer gets its data

These options were reasoned through; only the chosen ones were built.

| option | verdict |
| --- | --- |
| Replay blocks in the browser | Load time grows with the chain. |
| One signed route per ledger | 400 requests and signature checks per block, and no takeover history |
| One unsigned overview, folded from blocks and stored with the chain's snapshot | Chosen. The chain serves the page's code, so a signature would add no trust. |
| The chain scrapes the nodes | The trusted process would connect to URLs that operators choose. |
| Verify every ledger's head | 1,200 signature checks in JavaScript per round. Done for the selected ledger only. |
| The browser polls `/metrics` at a fixed total rate | Chosen, and labelled as self-reported |

Takeover outcomes are matched by ledger and not by the base's epoch: an epoch that saved nothing has its predecessor's
update as its base.

The first screenshots changed three things. With 400 solid circles the faults and the selected quorum were hard to see,
so healthy operators are faded. One request that waited through a takeover flattened the linear latency axis, so it is
logarithmic. Sorting by status put harmless rotations above ledgers short of headroom.

A run of the lab's `equivocate` fault with the page open showed the whole fraud timeline, and one artifact: the nodes'
latency histogram counts immediate refusals, so p50 falls while a ledger is frozen. The plot's caption says so.

## On 400 real operators

The mock network had hidden nothing about rendering: the map appeared in 1.0 to 1.4 s. The slow element was the first
throughput figure, at 21 s, because a rate needs two samples of every node and the page polled 40 nodes a second. Polling
100 a second for the first two rounds gives 8.6 to 9.0 s. Extrapolating from the first nodes was not built: ledger sizes
are skewed and the largest come first, so the figure would start far too high.

## Alert rules

`deploy/alerts.test.yml` passed on its first run. A real Prometheus 2.42 then scraped 40 of the 400 nodes for nine
minutes at 1,000 transfers/s. Killing an operator raised `TarnwellNodeDown` within 16 s, and `TarnwellAccusation` on a
member for about 8 s, until the takeover. So a scrape interval far above 5 s can miss an accusation.
`TarnwellDiskNearlyFull` fired by its projection, and rightly: the 400 nodes shared a disk with 48 GB free, and had
written 25 GB in half an hour. The other four were inactive whenever they were read, and have fired only on synthetic series.
