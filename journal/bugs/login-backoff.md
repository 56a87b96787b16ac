# A camera that accepts logins again is recorded late (J45)

**Found by** a reviewer, a model, in an allowance of the checker.

**Cause.** After a rejection, logins are up to 60 s apart, so that the camera does not lock the account.

**Fixed in part.** Changed credentials were tried at once, but kept the old ones' backoff. An operator who changed them in the cluster a second before the camera waited 60 s. The backoff now
restarts at 2 s: `TestChangedCredentialsRestartTheLoginBackoff`.

**Failed attempt.** A fixed 2 s passed `TestCameraIsReceivedSoonAfterItAcceptsLoginsAgain`, with 21 logins in 40 s, or 1,800 an hour for a wrong password. It was not kept.

**Open** (`login-backoff`). Only a login shows that a login succeeds, so a recovery within 3 s needs at least 20 rejected ones a minute.
