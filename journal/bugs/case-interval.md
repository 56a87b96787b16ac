# A signed case stated an interval that was not exported

Video 9, found by the video tester, a model.

- **Cause:** both ends of a camera's interval moved to its admission, and the case took the latest end.
- **Fix:** the case and its cameras state the requested interval, and the time before an admission is a gap.
- **Cost:** manifests have the new cause `not_admitted`.
- **Test:** `TestCaseStatesItsIntervalForACameraThatWasAddedLater`.
