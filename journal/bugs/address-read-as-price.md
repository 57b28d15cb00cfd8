# A valid CSV file was refused because an address was read as a price

**Found by** a tester's script, `address-read-as-price`.

**How it showed.** An address that contained `2kr50l` beside the amount 50 refused the file for "major units". All 14 files of 5,000 customers with a one-digit balance failed.

**Cause.** The search for a price ran over every cell, and a digit ended a currency's name.

**Fix.** Both readers first remove UUIDs, and words whose letters and digits alternate. Skipping only the address's column was rejected, since hashes and order ids in other columns match as often.

**Test.** "units: identifiers are no prices" in `test-vectors/batch-files.json`.
