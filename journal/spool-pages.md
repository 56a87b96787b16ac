# A spool of any length, and live video first

## Problem

A spooled segment kept 2.4 kB of descriptions in memory: 620 MB for one camera after 72 hours. Each acknowledgement of the drain scanned all of them, and a restart read every header. The writer also stored a
camera's backlog in order, so on a link of twice the ingest, live video stayed unacknowledged for as long again as the outage had lasted.

## Options

| option | verdict |
| --- | --- |
| Files of many segments | A second write of every byte, or no fsync for each segment. Cameras also drain at different speeds. |
| An index file for each page, with the exact descriptions | A new format, and a second path beside the recovery after a crash. |
| The writer loads pages in order | No imports, but live video still waits. |
| A separate backlog for each page | Its edges are proved only by checksums, which fail if a segment was stored with other times. |
| **Directories of 128 files, one placeholder for all of them, and the importer** | Chosen. |

A page costs a rename for each file. Its name has its times and bytes, so a restart reads one header for each camera. The placeholder is an entry of the backlog with the group's interval, so every scan that
asks what is unstored sees it. The importer loads a page as a recovery does, by reading the bodies, and gives the segments the session of the neighbor that they continue. So the joins at both ends stay proved.

The writer simply passes the placeholder. For a shorter backlog it gets 2 s in order, which on a fast link is enough and needs neither a gap nor control. If it is then still 10 s behind, it jumps to the newest
keyframe. The gap has the cause `storage_unavailable` until it is filled. An import of old video takes a page in one epoch, so 72 hours are 2,025 epochs, and it pauses while the node's live video is late.

## What the simulation found

- **A whole page was discarded after a restart,** in one seed of 30, with a still scene and no sender reports. The fit stopped at the first keyframe that equalled one *before* the gap, although the start was proved,
  and the importer then took the video for redundant. Any recovered spool whose end had no proof could meet that; pages made it frequent. Only the keyframes after the gap count now.
- The join after the jump took the skipped segments back, since a later proof may do that. The writer now remembers what it has skipped.
- Reading the code found two more. A decommission would have counted a placeholder as zero bytes. And an import of the video just after the pages would have dropped its frames up to the first keyframe, so it waits.

## Results

In the simulation a camera describes at most 320 segments through an outage of 11 minutes, reconnections and two crashes, and loses no frame; 75 seeds of each.

Real processes, 12 cameras on two capture nodes, 330 s without a record node, then links of 400 Mbit/s; one run on a busy host. The heap stayed at 60 to 70 MB from the first minute until a spool was full. Live video
was acknowledged again within 5 s. The two spools of 1.1 and 1.0 GB were empty after 41 and 32 s, which is about 240 Mbit/s of video, or the link's speed for two copies.

An import needs control, so a skipped backlog waits out an outage of control that live video does not.
