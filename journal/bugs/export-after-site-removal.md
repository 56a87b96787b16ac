# An export continued after its user lost a site

Connectors 7, found by the connectors tester, a model.

- **Symptom:** 38.7 MB of a case arrived in the 20 s after the removal.
- **Cause:** the periodic check knew one site, that of the path's camera, and a case has none. A file across a move was checked only for its first
  site.
- **Fix:** a call records every site of its intervals, and the check covers all. An export that waits for its end reads the camera again afterwards.
- **Cost:** none.
- **Test:** `TestExportEndsWhenAnyOfItsSitesIsRemoved`.
