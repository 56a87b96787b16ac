# `faircam export` hung, and did not resume a case

Video 7 and 8, and a lead about resumption, found by the video tester, a model.

- **Cause:** only a reply's headers had a timeout. A case was one copy, and one camera's export gave up in its manifest or without progress.
- **Fix:** every body has an idle timeout, which also selects the next gateway. `/case.zip` takes an `offset`, and its bytes before the manifest are
  repeatable. Both kinds share one loop, whose timeouts grow with the part that the gateway reads again.
- **Rejected:** building the zip file in the client, which cannot sign the case.
- **Cost:** a stall costs 60 s. The entries of a case are dated at its end, not at the download.
- **Tests:** `TestStalledBodyFailsAndChangesGateway`, `TestCaseResumesAtAnyOffset`, `TestExportResumesInItsVideoAndInItsManifest`.
