# An old cursor skipped an event that two publishers had

**Symptom.** In a prototype of the hub, a consumer that changed gateway during a backlog lost 92 of 25,000 alerts. All were stored.

**Cause.** A store keeps one record of an event: the first that reaches it. The feed also kept one, the first that reached the gateway, and
dropped the other without advancing its source's `recentStart`. Once the kept record had left memory, a replay asked the stores for the range of that
record's source, which they do not have, and for nothing of the other source.

**Fix.** Every record is an entry of `Feed.recent`, and a copy is not delivered. A record after a cursor is then either in memory or in the
range that is read from the stores. A cursor can also pass a record that the stores discarded without having its event, so a late copy goes to each resumed
subscription that was offered none of the event's records.

**Rejected.** Attaching a copy's position to the first entry keeps 16,384 distinct events in memory instead of 16,384 records. But a copy can come minutes
later, and evicting it with the first entry moves `recentStart` past nearly everything in memory, so ordinary resumes would read the stores. Offering every
copy to every resumed subscription, as the prototype did, repeats the event once for each hub gateway.
