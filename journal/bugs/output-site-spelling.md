# An output with another spelling of a site got no events

**Found by** the clients tester, a model. `PUT /outputs` accepted `central` beside the cameras' `Central`, which users and cameras refuse.

**Fix.** Outputs use the check of users' sites. A site that has no camera yet is still accepted.

**Test.** `TestOtherSpellingsOfIDsAndSitesAreRefused` fails without the fix.
