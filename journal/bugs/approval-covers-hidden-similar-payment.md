# An approval of similar rows covered a payment that the review had not shown

**Status:** fixed.

**Found by** a review of the code, and shown by a developer on a real cluster, with the calls that the web wallet makes.

**How it showed.** A batch had two rows to one recipient, and the first was unconfirmed. The second, and a row to someone else, had been paid by hand.
The review showed only the other recipient's payment. Its approval paid both rows again.

**Cause.** An `unknown` row blocks the other rows of its recipient, and a review looked for similar payments only for unblocked rows. An approval applies to a later run, in which the block may have ended.

**Fix.** Both SDKs report `similarPayment` for `unknown` rows too. The web wallet shows it, and so do `--dry-run` and the refusal that names `--allow-similar`. Such a row alone refuses no run, because that run does not send it.

**Cost.** None.

**Test.** `timeouts.test.ts`, "a review shows the similar payment of a row that an unknown row blocks"; `BatchEditTest.reviewShowsTheSimilarPaymentOfARowThatAnUnknownRowBlocks`; `BatchFindingsTest`.
