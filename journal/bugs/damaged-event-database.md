# A damaged event database never recovered

R5, found by the design reviewer, a model.

- **Cause:** Pebble does not report a missing or truncated table, or a missing manifest, as corruption. The store retried without limit.
- **Fix:** those errors also quarantine the directory, and the member copies its peers. Other errors, such as a full disk, are still retried.
- **Cost:** none.
- **Test:** `TestDatabaseWithAMissingOrTruncatedFileIsCopiedAgain`.
