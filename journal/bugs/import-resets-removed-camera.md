# An import erased a removed camera's fields

**Found by** the clients tester, a model. After `camera remove`, a file with only `id` and `main_url` admitted the camera without its substream, site and zones, so it raised no alerts.

**Cause.** The import listed cameras without the removed ones, so the row started from an empty camera.

**Fix.** It lists them too. As with `camera set`, only a row with a `main_url` admits one again, and a removed camera's URLs are free for others. No cost.

**Test.** `TestImportOfRemovedCameraKeepsFieldsWithoutColumn` fails without the fix.
