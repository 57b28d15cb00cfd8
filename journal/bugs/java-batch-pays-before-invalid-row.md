# A Java batch paid 255 rows, and then threw for an invalid row

**Found by** a tester's script `java-batch-pays-before-invalid-row`.

**How it showed.** A memo in the second part ended in an unpaired surrogate.

**Cause.** Only the encoder refused it, when the part was signed. That also failed every concurrent request that shared the signature.

**Fix.** The constructors of the actions refuse such text.

**Tests.** Two tests of `BatchReviewTest`.
