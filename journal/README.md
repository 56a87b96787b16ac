# Journal

One file for each key decision: the problem, every option with its numbers, and what failed. An entry describes the code of its day, and the [manual](../README.md#documentation) today's.
[bugs/](bugs) has one file for each bug, named by its symptom.

## Where the time goes

- [Costs after 400 days](aging.md)
- [Baseline](baseline.md)
- [Costs that grow with the cluster](cluster-size.md)
- [Figures beyond the manual's](further-figures.md)
- [Full-size runs with the five mechanisms](full-size-runs.md)
- [Scenario runs that had failed without a trace](idle-host-runs.md)
- [6,000 cameras on one machine](metro-local.md)
- [Timing the read commands](read-latency.md)
- [The reconnect storm on one machine](reconnect-storm.md)
- [One cluster with 24,000 cameras](run-at-24000-cameras.md)
- [The second run at 24,000 cameras](second-run-at-24000-cameras.md)
- [24,000 cameras in 100 cells](run-with-100-cells.md)
- [The second run with 100 cells](second-run-with-100-cells.md)
- [The second run at 6,000 cameras](second-run-at-6000-cameras.md)
- [Runs on separate machines](separate-machines.md)
- [The third run at 6,000 cameras](third-run-at-6000-cameras.md)
- [The fourth run at 6,000 cameras](fourth-run-at-6000-cameras.md)
- [The fifth run at 6,000 cameras](fifth-run-at-6000-cameras.md)
- [The load that breaks a converged machine](breaking-point.md)
- [Where the time goes at 6,000 cameras](time-at-6000-cameras.md)

## Cameras and capture

- [Correct answers on a congested camera network](camera-congestion.md)
- [Camera lists in CSV](camera-csv.md)
- [Cameras that deviate](camera-deviations.md)
- [A retention for each camera](camera-retention.md)
- [The memory of a capture node that cannot send](capture-memory.md)
- [Capture time](capture-time.md)
- [Deriving gaps and their causes](gap-causes.md)
- [Finding a camera's gap events](gap-event-location.md)
- [One author of gap causes](gap-observations.md)
- [Joins are proved or listed](joins.md)
- [Adding cameras by ONVIF](onvif.md)
- [Owner changes without loss](owner-changes.md)
- [Steering cameras](ptz.md)
- [The RTSP receive loop](rtsp-receive-loop.md)
- [Filling gaps from SD cards](sd-cards.md)
- [Segment length](segment-length.md)
- [Lag on a slow capture machine](segment-phases.md)
- [A recorder as a shared stage](shared-devices.md)
- [Where the spool and the splice sit](spool-and-splice.md)
- [A spool of any length, and live video first](spool-pages.md)
- [Storing every frame, and marking what is unknown](unverified-video.md)

## Detection

- [One alert per intrusion across nodes](alert-identity.md)
- [Where the cluster's model is stored](cluster-model.md)
- [Sharing detectors](detection-dispatch.md)
- [The model on crops](model-on-crops.md)
- [The motion detector](motion-detector.md)
- [Decoding and the model](shared-decoding.md)
- [Two tiers of sampling](two-tiers.md)

## Recording and storage

- [Memory of the recording path](buffer-memory.md)
- [Commit interval](commit-interval.md)
- [Volumes of one deletion class](deletion-classes.md)
- [The deletion simulation with three of six record nodes removed](deletion-simulation-with-half-the-nodes.md)
- [One authority for deletion](deletion.md)
- [Direct I/O against the page cache](direct-io.md)
- [Sharing a disk, and surviving its faults](disk-faults.md)
- [Frames lost at 1,000 cameras](disk-saturation.md)
- [TLS on each hop, or encrypting once](encrypt-once.md)
- [Long epoch histories](epoch-history.md)
- [Writing to few hard disks at a time](hard-disks.md)
- [Huge pages for the heap](huge-pages.md)
- [Readers on hard disks](noisy-readers.md)
- [Parity at the limits of space, disks and memory](parity-at-the-limits.md)
- [Parity in the product](parity-integration.md)
- [Parity on separate machines](parity-on-separate-machines.md)
- [Parity in place of the second copy](parity.md)
- [Placement](placement.md)
- [Which unencrypted segments a reader trusts](plaintext-segments.md)
- [Reading the tail without its owner](read-after-acknowledge.md)
- [CPU of the recording path](recording-cpu.md)
- [Where repair puts a copy](repair-destinations.md)
- [Repair time against loss on a double failure](repair-time.md)
- [Leaving a slow record node](replica-selection.md)
- [Why a segment takes 240 ms to store](segment-storage-time.md)
- [Segment transport](segment-transport.md)
- [A converged machine in one process](shared-process.md)
- [One tick for a process's reads and timers](shared-tick.md)
- [One thread while the load is light](single-thread.md)
- [Slow fsyncs on every disk](slow-fsync.md)
- [Relieving a capture node with a slow uplink](slow-uplink.md)
- [The record node's index](storage-index.md)
- [Fences, seals and restarted record nodes](takeover.md)
- [Wakeups on the recording path](wakeups.md)
- [A planned move without a fence](yield.md)

## Control

- [One cluster version](cluster-version.md)
- [Conditional changes, token owners and request limits](conditional-changes.md)
- [A leader whose work follows what changed](control-at-scale.md)
- [Splitting the controller](control-split.md)
- [Control state: one writer, filtered views](control-state.md)
- [A shortage of CPU](cpu-shortage.md)
- [Failure detection](failure-detection.md)
- [Failure domains](failure-domains.md)
- [The failure of a hall](hall-failure.md)
- [Joining machines, and backup](joining-machines.md)
- [Recovering from a lost quorum](lost-quorum.md)
- [Traffic between nodes](node-transport.md)
- [Partial partitions](partial-partitions.md)
- [A planner that settles](planner-settling.md)
- [One planner](planner.md)
- [What gateways and the event group carry of the whole cluster](whole-cluster-state.md)
- [Two rooms and a witness](witness.md)

## Queues

- [What fair queueing itself does](fair-queueing.md)
- [One scheduler for every shared stage](scheduler.md)

## Events and outputs

- [Alerts beside bulk traffic](alert-delivery.md)
- [Cells and a hub](cells-and-hub.md)
- [Checking cells and a hub under faults](cells-benchmark.md)
- [Events on many gateways and consoles](event-fan-out.md)
- [What the event group's members spent their CPU on](event-group-load.md)
- [One group stores all events](event-group.md)
- [Exact event filters, and the site of a recording](event-labels.md)
- [Storing and delivering alerts](event-log.md)
- [Listing the open alerts](open-alerts.md)
- [One camera must not delay another's deliveries](output-isolation.md)
- [A retry queue for outputs](output-retry-queue.md)
- [Outputs](outputs.md)

## Gateway, console and access

- [Sessions, links and the audit log](access-control.md)
- [Availability beyond the retention, and escalation without an owner](availability-and-escalation.md)
- [Clients and saturated gateways](client-spreading.md)
- [Acting on the right alert](console-alerts.md)
- [The console's directory of cameras](console-directory.md)
- [The console's player](console-player.md)
- [Console](console.md)
- [Evidence format](evidence.md)
- [The parts of a gateway](gateway-parts.md)
- [Playback memory and pacing in the gateway](gateway-playback.md)
- [The cost of each API route](gateway-routes.md)
- [Listing a camera with many gaps, and gaps in a hold](listing-pages.md)
- [Live view](live-view.md)
- [Masked export](masked-export.md)
- [MP4 export](mp4-export.md)
- [Playback bugs that stay open](open-event-and-playback-bugs.md)
- [Revoking join tokens and certificates](revocation.md)
- [The search index](search-index.md)
- [Exports with a length, an index and ranges](seekable-exports.md)
- [Single sign-on](single-sign-on.md)

## Tests

- [Independent audit](audit.md)
- [The exact conditions of the longer known issues](known-issue-conditions.md)
- [A cheaper checker, and evaluation in the shards](checker-cost.md)
- [The checker](checker.md)
- [CI in 15 minutes](ci-duration.md)
- [Reserving loopback ports](port-reservation.md)
- [Isolation scenarios](scenarios.md)
- [Simulator](simulator.md)
- [Allowances that were added after failures](test-allowances.md)
- [Tests that hold on a slow host](test-reliability.md)
- [`silent_hole` for video that the checker could not observe](unobserved-video.md)
