# The console and its cookie did not work under a path prefix

A lead of the clients tester, a model. Behind nginx with the prefix `/video/`, the console stayed empty.

- **Cause:** the cookie's path, the console's files and its API calls were all absolute.
- **Fix:** the console derives its root from the URL of its script. With a prefix the gateway sets the cookie for both paths, because `--public-url` does not say that this caller came through the proxy.
- **Unchanged:** `snapshot_url` stays relative to the gateway's root. A released program appends it to a URL that has the prefix, and outputs have no request to take one from. Its description says so.
- **Tests:** `TestSessionWorksWithAndWithoutThePrefixOfThePublicURL`, `TestIndexReferencesOnlyEmbeddedAssets`. Sign-in, the feed, a snapshot and playback ran once in Chromium behind that proxy.
