# Video that was stated as expired stayed readable

ID: console 18. The console tester, a model, found it.

**Symptom.** After a repair, a shorter retention left much older video exportable.

**Cause.** Only whole volumes are deleted, and repair mixes ages in a volume.

**Fix.** An unheld extent leaves the index once it has been expired for longer than a volume of live video spans: 10 minutes, or an eighth of the retention. Its bytes go with the volume.

**Not done.** Rewriting such volumes, which would copy their newer video again at each step of the expiry time.

**Cost.** One pass over the volumes in memory each second.

**Test.** `TestExpiredVideoIsUnreadableAlthoughNewerVideoKeepsItsVolume`.
