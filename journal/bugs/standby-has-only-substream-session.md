# A standby kept a camera's only substream session

**Found by** the history tester, a model. Of 18 `critical` cameras that allow one session of each stream, 4 stayed `unhealthy` with no frame analyzed. Their standbys raised the alerts, after 1.4 s
instead of 0.1 s.

**Cause.** Owner and standby race for each stream. Control moves a camera to a standby that has the main stream, but nothing handled a standby that had only the substream.

**Fix.** The owner's status, which the standby already polls, says whether the camera refuses its substream. After 1.2 s of that, the standby closes its own session for 1.2 s.
An owner of `050efbe` does not report it.

**A regression of that fix,** found by the upgrade tester, a model: at a camera with two sessions in total, the standby's own main stream took the session that it had yielded,
and nobody analyzed the camera. The standby now opens no session of either stream during a yield.

**Rejected.** A standby that stays away while the owner is refused would leave the camera without analysis if the refusal has another cause, such as a blocked address.
So it reconnects, and each further attempt waits 8 times as long.

**Cost.** Nobody analyzes from the close until the owner's first keyframe. With another cause of the refusal, the standby misses 1.2 s and a keyframe wait four times in the first hour.

**Tests.** `substream_yield_test.go`.
