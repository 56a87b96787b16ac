# Misleading messages and labels

Console 28, 32, 34 and 35, found by the console tester, a model. The picker said "Recording" with a paused gateway, a lost reply was blamed
on another admin, a camera with a schedule could not move to a new site, and long site names hid the camera. Several labels were wrong.

**Cause.** A poll without a reply kept its last result for 35 s. The zone save did not recognize its own result. Sites could only edit.

**Fix.** Status and coverage count as current for 5 s. The save accepts a camera that equals its draft. Sites can add one. Titles shorten
the site first. Schedules, audit actions and the largest object's range are labelled, and the simulator's sign has no number.

**Test.** `web/src/state/cluster.test.ts` and `web/e2e/administration.test.ts`. The labels alone have no tests.

**Cost.** None.

**Regression.** The event tester, a model, showed that "Add site" with an existing name replaced that site's time zone, which moved its
schedules. It now refuses such a name.
