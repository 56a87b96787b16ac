# Costs after 400 days

## Problem

Some state takes weeks to build up. Event expiry wrote an overlapping range deletion for each publisher every 5 minutes,
so a quiet node's heap grew quadratically. It reread every audit entry older than 30 days in each pass, and fetched every
camera from the leader for the gap events that could not expire.

## Change

A pass continues where the previous one ended, and deletes each index entry by its key. Once a day it starts again at the
oldest event, for those that a hold or an unfinished gap has kept. A gap event expires when its gap has ended.

## What `make benchmark-age` then showed

Cost on day 400 divided by that on day 30, on a shared 32-vCPU VM. Times vary by up to a factor of two with its load.

| finding | before | after | change |
| --- | --- | --- | --- |
| Each deletion of video rewrote a watermark for every camera that the node had ever stored | 10.4 | 1.0 | Forget those of cameras that have left the node's view. |
| Removed nodes stayed in the planner's input (8 cameras, one machine replaced each month) | 4.7 | 1.4 | Forget a removed node that has been down for 30 days. |
| A list from the oldest alert stepped over deletion markers | 6.4 | 1.6 | Start at the oldest remaining event. The second figure also includes the call, which the first did not. |

Reading the code showed one more: a gateway polled for every removed publisher, and named it in every cursor.

## What it does not cover

The large site has 2.2 million events a day, and writing 400 days of them would take most of a day. The benchmark scales
every event rate down to 3,000 a day (`-age.daily-events`); the small site runs at its full rate. The video store gets one
segment for each feed and 4 hours, and 100 runs for a lossy feed. A held event at the old end brings back the deletion
markers behind it, until Pebble compacts them.

## A compaction in the measurement

A whole run on a busy machine failed, with ratios of 2.1 to 2.7 for event lists and 3.6 for the expiry pass. In a profile of day 400's lists,
44% of the process's CPU time was a compaction that the compressed days had left running. The benchmark now waits until the process is idle
before it times a query. On two CPUs of its own it then passed for both sites. The expiry pass is still timed beside compactions; its ratio
was 1.1 in the profiled run, so that check can fail on a busy machine.
