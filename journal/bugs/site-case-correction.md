# A site's letter case could not be corrected without losing access and alerts

Found by the clients tester and the operator tester, both models. `user set` and `output set` refused "central" together with "Central", before and after the correction.

- **Cause:** the check for a second spelling knew only the cameras' present sites. For outputs, it was added after `050efbe`.
- **Fix:** it accepts a site in a camera's history, and one that is listed together with the spelling in use.
- **Related:** admitting a removed camera again skipped the check for its stored site, which could bring back the old spelling. It is now checked like a new camera's.
- **Cost:** none. **Tests:** `spelling_test.go`.
