# What the event group's members spent their CPU on

At 24,000 cameras and 30 gateways, the five members used 0.65 cores each, against 0.2 on the other one-core machines, and their own cameras were late.

I suspected the 200 alerts a second, and then the playbacks. A profile with 27 gateways and 1,000 cameras showed lists, and on the gateways 73% of the time in lists was the sweep for
announcements of ownerless gaps. Each gateway read 50 cameras a second, each read went to five members, and the first sweep of 24,000 cameras outlasts a run: 1,500 reads a second on each member.

Now only the first three running gateways announce and sweep, and a list asks three members, and the others after a failure or 50 ms. By calculation that leaves 90 reads a second.
In the small run, a member's lists fell from 0.40 to 0.08 s of CPU in 15 s. The large run has not been repeated.

## The same run's other findings

- **2,300 warnings of repair** were symptoms: 1,406 involved six saturated hosts, 580 the killed or paused ones, and 172 the paused control nodes. Repair was under 2% of a machine's profile.
- **A rack's takeovers waited 2 s for each seal.** The leader's host had 55 to 67% of its time stolen then. Half of the writer's time for requests went to the repair targets that
  hundreds of record nodes asked for. They now share one answer for 0.5 s.
- **`node_down` took 10 s to reach clients,** because gateways learned it from a poll whose interval grows with the cluster. They now take it from their views.

## The polls for silent publishers

**Lists were not the whole cause.** The 229 alerts that the checker could not list begin where that run stopped all control nodes. While control is down, every gateway asks the event group five times a second for the
events of publishers that it may not know. A member then found all 620 sources with a seek each, and opened an iterator for each. `BenchmarkEmptyBackfill` gives the CPU time of one poll, for the client and all members together, on a loaded host:

| a poll that finds nothing | before | now |
| --- | --- | --- |
| A silent rack of 37 | 5.3 ms | 2.4 ms |
| The same without control | 26.8 ms | 4.5 ms |

With 30 gateways, that was 0.8 cores of a one-core member. A handler also ignored that its caller had left, so a member that was behind built every abandoned page. I take that for the 1,150 MiB, but have no heap profile of it.

A member now keeps each source's newest position in memory, a replay asks a quorum as a list does, and at most 16 reads run at once. One that waits is dropped with its call.
