# A site's audit log omitted an export of its video

**Found by** the clients tester, a model. The export began a second before the camera moved to that site.

**Cause.** An entry has one site, that of the interval's start.

**Fix.** A call gets an entry for each site whose video it touches. An admin of all sites therefore sees such a call once for each.

**Test.** `TestExportAcrossAMoveIsInTheAuditLogOfBothSites` fails without the fix.

The operator tester, a model, found that the release of a hold across a move was still in one site's log only. It now names the hold's sites too. `TestReleaseOfAHoldAcrossAMoveIsInTheAuditLogOfBothSites` shows it.
