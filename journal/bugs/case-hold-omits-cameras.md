# A case's hold omitted cameras silently

The gateway's part of console 14, found by the console tester, a model.

- **Cause:** a camera without video was skipped, and a failure named only the first camera. Repeating the request duplicated the other holds.
- **Fix:** the request fails and names every camera that is not held. The same hold of the same user is returned, not stored again.
- **Cost:** one read from control for each hold. A case with an empty camera now gets 422, although its other holds exist.
- **Test:** `TestCaseHoldNamesEveryOmittedCameraAndCanBeRepeated`.
