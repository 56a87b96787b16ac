# 250 long site names were refused without a field or a fix

- **Found by** a review, by a model. A user, token or output with 250 sites of 200 non-ASCII characters exceeds a control document's 64 KiB.
- **Cause.** Only control checked the size, and it knows nothing of sites.
- **Fix.** The gateway answers 422 for `body.sites`, with the size, the limit and what to do. 250 names of 200 ASCII characters fit. The limit stays,
  because documents travel together in one message.
- **Test.** `TestLongSiteNamesFitOrAreRefusedByField`.
