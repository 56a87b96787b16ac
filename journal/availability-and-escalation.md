# Availability beyond the retention, and escalation without an owner

## Availability

A gap is the complement of stored video, so it ends with that video. Keeping the gap events for 400 days would have been one line, but they only give causes: a hole without an
event would count as recorded. One gateway therefore archives what the gap list says, as events of up to 128 kB with about 1,000 cameras each. A report adds the time that is not archived
from the live index. Time that neither has is `expired`, never recorded.

Entries keep intervals and not daily sums, because a month begins at local midnight. Overlapping entries are counted once, so the archiver needs no election, and a lost progress
mark only repeats work. A period waits for nodes that are down until a quarter of the retention remains; otherwise a reboot would be archived as `unavailable` for 400 days.

`BenchmarkAvailability`: a month of 6,000 cameras with two gaps a day takes 0.42 s through HTTP on shared CPUs (target 2 s). The last one or two days come from the record nodes,
32 cameras at a time. That part takes 1.39 s on 8 cores that also run the three record nodes, with one gap for each camera (`BenchmarkUnarchivedAvailability`); the archived part took 0.52 s there.

## Escalation

Timers on one gateway would need a handover. Instead the gateways read the index of open alerts and publish an event whose ID follows from the alert's, which the feed and the store
keep once. All gateways read, 8 times a second together at most. At first only the first two did, which took 30 s when those had stopped working but still sent heartbeats. A hub does the same with its imported alerts, so the protocol between clusters has no new event, and a cut link
errs toward escalating.

On real processes with two gateways, 56 escalations reached a webhook 0.02 to 1.19 s after they were due. Pausing or killing either gateway, pausing a record node or pausing every control node made no difference (`web/e2e/escalation.benchmark.ts`).
