# Slow stops and refused exports with unreliable cameras (no loss)

Both were **seen by** capture fixers, models, on real processes, and traced with temporary logging.

**A stop takes 16 to 33 s if cameras discard frames every 7 s.** In a stop of 24 s, all but one of 33 cameras had left after 11 s. The last had no RTCP and a time error of 2.7 s. Its successor
waits for enough contiguous video to prove the join, which the discards never allow, up to 5 s plus twice the required length. The stopping node recorded throughout, with a lag of 1.2 s.

The wait ends after 75 s, and the systemd unit allows 120 s. In four stops that SIGKILL ended after 10 s, none of 48 cameras had a gap without a discard of its own, because the
successors already had sessions. The wait stays: without the proof, a move lists a gap.

**Exports of a flapping camera got their last 503 8 to 16 s after its first outage.** These are single refusals of at most 1 s, between answers of 200 with the same frames. Each comes when the camera
reconnects: the owner then has video after the end of the log, which is not acknowledged yet. That video lay after the requested interval, but the gateway does not examine where it starts, and
a new session can begin with older, cached frames. The refusal is the safe answer and ends with the first segment, so it stays.
