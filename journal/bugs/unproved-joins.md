# Unproved joins listed false gaps and discarded received frames (J24, J28)

**Found by** runs on starved clusters, and the simulation of stacked faults. [joins.md](../joins.md) has the design.

| cause | fix | test |
| --- | --- | --- |
| The log ended just before the successor's first keyframe, and only the predecessor knew that keyframe. It had 3 s to answer. | Each write names the keyframe that follows it. Record nodes remember 16 for a camera, and return one with the read that a join makes anyway. | `TestHandoverWithoutAMissingFrameListsNoGap` |
| An import gave up its frames while its session was a few frames too short to show that the common keyframe does not repeat. | It waits while that session grows. | `TestImportWaitsUntilItsSessionIsLongEnoughForTheProof` |

**Cost.** About 40 bytes in each write, and under 1 kB a camera on a record node. No stored format changes. The predecessor is still asked if a node is of an
earlier release or has restarted.

**Measured.** Of seeds 1000 to 1599 of `TestStackedFaultsLeaveAValidLog`, the ordinary cameras with a discarded frame went from 6 to 5 of 200 with the second fix. The
other kinds did not improve. Keeping the descriptions of settled segments for three time errors changed no result, and was removed.

**Still open** (`unproved-joins`). The rest was traced to cases without a proof, in which a join could repeat frames or hide a hole:

- `congestion.yaml`, seed 3005, had 19 and 11 false gaps of 1 to 2 ms in two runs. In the three that were traced, the predecessor had stalled before the keyframe at
  which its successor started. The time bounds leave room for two more frames.
- A session of a few frames without RTCP has a time error of 10 s, so nothing shows whether other video precedes it.
- An import of a congested session has late times, and can fill the gap's time with fewer frames than it lacks.
- With an encoder for each session, the successor's frames depend on a keyframe whose time the log already covers.

The camera's own time from RTCP could prove the first case, if its sender reports are exact to a frame. That was not tried.

**Failed attempt.** A keyframe within 1.5 frame intervals of the log's last frame counted as its successor, if its session had sender reports. In 40 simulated drains after a stall,
with up to 60 ms of transit, that removed 5 of 12 false gaps and hid a missing frame in 3 of the other 28. Two sessions' upper bounds differ by their transit times.
