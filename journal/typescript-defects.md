# How the TypeScript SDK's and the page's defects were missed

| kind | cases | why the tests passed | what changed |
| --- | --- | --- | --- |
| Types trusted at run time | `sendPayment({id})` ignored the id; a receipt verified with its amount plus 2^64 | The tests are compiled, and so cannot pass an unknown property. The mutation test changed JSON text, which the parser checks, and never an object. | Calls refuse unknown properties. The binary encoder refuses what it would truncate, so no caller has to remember to normalize. |
| A rule left to the platform | Duplicate JSON keys | `JSON.parse` keeps the last one, and the generators produced only values, never texts. | The text's properties are counted against the value's. |
| Chain data taken as safe because it is signed | Any registered URL was requested, and its answer buffered | The signature proves only that somebody registered it. The explorer used `fetch` beside the SDK's bounded reader, and its mock relied on URL paths. | One transport and one URL rule for both. Only participants are polled. |
| State shown without its time | A stale balance stayed "verified"; the throughput kept its last value; an old "completed" stood under a new attempt | Every browser test went forward along a working path. None went offline, failed twice, or opened a second tab. | Figures carry their age, attempts are a list, and the tests do those things. |
| Layout checked by a proxy | Amounts were off screen at 390 px | The test compared the document's scroll width, and the table scrolled inside its own element. | The test checks the right edge of every element. |

One test went stale during the change: the receipt mutation selected entries by kind, and changed nothing once receipts
held redacted entries. It was noticed because it expects a refusal.

A screenshot showed what no assertion did: the notice "is being handed over to epoch 2" beside "Epoch 2", because the route
and the overview are fetched separately. The notice now needs both to name the same epoch.
