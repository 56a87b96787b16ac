# A backlog of alerts delayed a cell's new ones

**Symptom.** In the first run of `cells.yaml`, on 8 saturated CPUs, a cell that stored 25,000 old alerts in 30 s delivered its new ones up to 25 s late, in the gateway (`alert.delivery`).

**Cause.** To fill `same_as`, the feed compared each delivered alert with every alert of its camera in memory, under its mutex. With 16,384 alerts of 16 cameras that is 1,000 comparisons
for each, and 76% of the gateway's CPU time. A hub pays the same for each backlog, and any cluster for one flapping camera. The emulated cells had hidden it: their 80 cameras and an idle host left it under 3 ms.

**Fix.** Recent alerts are indexed by camera and by intervals of `MaxMatchDistance`, and a search reads three intervals.

**Wrong guess.** I expected a lookup of each old alert's state in the event group. The profile showed none.
