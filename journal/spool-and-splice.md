# Where the spool and the splice sit

## Problem

A capture node can hold video that it cannot write yet: record nodes are unreachable, control is
down so it has no epoch, it is a standby, or it has been fenced.

## Options for the spool

1. **Inside the replication writer, after numbering.** Covers only the first case; a standby's ring
   and a successor's buffer would be two more mechanisms.
2. **Before numbering (chosen).** One per-camera backlog of unnumbered segments covers all four. The
   writer keeps only a small window. A fenced owner's backlog goes to the importer unchanged.

The spool has one file per segment. A log would need fewer fsyncs, but cameras drain at different
speeds and a file frees its space at once. Traffic above the rate contract never spools, so one
node-wide quota is enough and no camera can take the others' share.

## The standby's ring

A fixed 10 s ring loses frames when the owner dies while control has no leader. The standby instead
asks the owner for its watermark every 200 ms and drops only what the owner has acknowledged. When
the owner is silent the ring grows into the spool, and the same missing answer starts analysis.

## The splice

Cutting by time alone duplicates or loses a frame whenever two sessions differ by half a frame
interval. The successor therefore aligns its frames with the log's last 2.2 s by the size and
CRC32C of each frame's last NAL unit. Requiring a keyframe in the match would mean reading back up
to 60 s of a long GOP; the smallest time offset resolves repeated frames instead. A property test
joins sessions that differ by up to 1.5 s either way with no gap and no duplicate.

Wrong guess: that the last segment is enough. The property test duplicated 18 frames when the
successor's clock was ahead and its first segment lay wholly before that segment. The tail now spans
the largest tolerated offset.

Second wrong guess: that the last NAL unit identifies a frame and that the smallest offset is always
the true one. In `failover.yaml` about half of all takeovers lost exactly 2 s without a gap entry. A
static scene's slices repeat every two GOPs, and when the sessions did not overlap at all, the repeat
at 1.999 s was the only match. The signature now covers every NAL unit except parameter sets and
delimiters, the first match is kept, and an offset above 200 ms needs a keyframe in the match, as
the initial design had it. Lowering the tolerated offset to 400 ms was the other option; it would
duplicate frames of cameras that open a session with a backlog. What remains ambiguous is a source
whose keyframes are also byte-identical.

## A fenced owner that becomes the standby

Only a stopped pipeline used to hand its backlog to the importer. After an 8 s partition, four
critical cameras lost 0.2 to 0.8 s: their old owner returned as their standby and trimmed its ring to
the new owner's watermark, including video from before the new owner's first frame. The backlog now
goes to the importer at the end of every tenure.

## Findings of 250 random faults on ten machines

- **A critical camera lost 5 s, twice.** Its owner died with the control leader and restarted before
  the new leader suspected it. It kept the camera, and the standby trimmed its ring across the gap.
  Control now promotes the standby of a restarted owner, and a standby imports its ring whenever the
  owner resumes after any gap.
- **A critical camera's lag reached 5.3 to 5.7 s, four times,** when its owner was cut off from the
  record nodes only. Each camera needed 2 s without an acknowledgement to count as stalled, so the
  move came 5.0 s after the cut. A node with no acknowledgement at all for 750 ms now reports all.
- **Three runs were invalid** because those machines' ephemeral ports reach below 32768 and an outgoing
  connection took a stopped node's port. Local clusters now use ports below 16384.

The first fix for the restarted owner made it worse in `standby.yaml` (lag 7 to 12 s, up to 25 frames
lost): the promoted standby waited for the restarted owner's progress, and its import missed the
segment that was still open. A warm standby now fences at once and imports whatever its splice drops.
Lag in those two faults is 1.2 s.

## Findings of the next 250 faults

Four of ten runs still had one critical camera at 5.3 to 6.8 s of lag under a partition; no frame was lost.

- Two were partial cuts that no node-level rule covers in time. A standby now reports each camera
  whose owner is 1.4 s late with an acknowledgement, and control promotes it.
- For the other two the guess was a slow read of the tail. Timing each phase showed that takeover by
  a warm standby takes 4 to 63 ms. With that change alone, 10 of 11 runs of `partitions.yaml` failed.
  Rebalancing starts 10 s after a node returns, which is when the next fault comes, and it had just
  moved the camera to a third node with no buffered video. Moving critical cameras only to their
  standby was tried and removed: a returned node then never gets any. Waiting for the standby's promotion
  only once the predecessor stopped answering failed 9 of 11 runs, because the takeover had begun by
  then. A new pipeline now starts it only after it has seen the overlap, for up to 7 s.
- 8 of 11 runs still failed, with takeovers that were on time. In a one-way cut the owner's last writes
  are stored but never confirmed, so the seal kept them and nobody sent their `segment` events. The
  successor now sends them.
- The promotion itself was wrong when the standby was the cut-off node. It now also needs the writer's
  heartbeat to be late or to admit waiting video.

## Rebalancing during a partition

Seeds 31, 32, 36 and 37 of `partitions.yaml` still reached 5.6 to 6.8 s. The guess that the conditions in
`publishRecoveredSegments` hid an event was wrong, and no takeover was slow. Logging every assignment,
acknowledgement and late segment in new runs showed three causes, each during a rebalancing move:

| seed, lag | cause | change |
| --- | --- | --- |
| 37, 6.7 s | The successor could not reach its predecessor, fenced it at the first keyframe and left a 0.3 s gap. The import was sealed 2.3 s after the gap began, but imports had no `segment` event, so the checker found it in its next listing, 4.4 s later. | With events for imports and the faster retry, seed 37 had 3.0 and 3.8 s. See below for their cost. |
| 36, 11.2 s | A new owner reported its pipeline's start as `Since`, 1.6 s before its first keyframe. The standby took the ring after that for recorded and discarded it. Only the old owner's return filled the 0.6 s gap; a crash would have lost it. | `Since` is the first keyframe. Seed 36 then had 4.2 s. |
| 31, 5.2 s | The standby's node waited 5 s for the predecessor of another camera and reported that as a storage stall. Control ignored its overdue cameras until 0.2 s after that wait ended. | The wait counts only once the node has opened its epoch. Seed 31 then had 3.9 s. |

An import was retried after 1 and 3 s, although it usually waits for just one segment. It is now retried
every 250 ms. A standby starts an import at each poll and each import aborts the unfinished one, so a
node also serializes them per camera. Neither change was measured alone.

Seed 32's owner was cut off from both observed gateways, which the relay in `event-log.md` addresses.

Not tried: making a successor that has never reached its predecessor wait for the standby too. It would
avoid the first two gaps, but delays the takeover when the owner and the standby fail together.

Every figure above is with events for imports. In an overloaded, invalid run of `failover.yaml`, lists
omitted 20 announced segments, which violates P1: a gateway lists an import only once its view has the seal.

Open at that time: seed 36 reached 5.4 s in another invalid run. The writer was cut from the record nodes
0.6 s into a move, the successor waited for its overlap, and control did not promote the standby.

With every disk slow, an owner and its standby swapped every 3 s and a critical camera lost frames.
A late writer is now replaced at most once in 10 s.
One run with 2 s fsyncs on all six disks for 20 s then promoted 5 of 12 standbys once and lost no frame.
`owner-changes.md` has the causes of that loss, of seed 36 and of the unlisted imports, and their fixes.
