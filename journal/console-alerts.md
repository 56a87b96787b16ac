# Acting on the right alert

## Problem

Operators could resolve alerts that they did not mean to: by typing a note without focusing its field, by a key on a
selection that a search had hidden, by a row that moved under the pointer, and by a search that matched more cameras
than it named. Six tabs over plain HTTP used all six connections for their feeds.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| Keys | Alt+A, Alt+R and Alt+V. Any other character starts the note. | Shift: a note can start with a capital A. |
| Moving rows | The order is frozen while the pointer is over the list, and new rows are appended. A bar of fixed height names the newest alert. | Compensating by scrolling cannot absorb a removed row at the top. Releasing after a timeout moves the row of someone who points for longer. |
| Hidden selection | A filter that hides the selected alert deselects it, and selects no other. | Selecting the first match makes the next key act on an alert that the operator did not choose. |
| Lost replies | Each action has an idempotency key, which stays until a reply arrives. | |
| Tabs | Over plain HTTP, a shared worker holds the feed for all tabs. Over HTTPS, which has HTTP/2, each tab has a worker. | Electing one tab stops the feed when the browser freezes that tab. |

## The load balancer

The first nginx configuration kept upstream connections alive and had the default `fail_timeout` of 10 s. The test,
which pauses one gateway and then the other, lost an action in one of its first runs. Two things in that configuration
allow it: a request on a kept connection to a paused gateway waits for the read timeout, and a gateway that has
returned stays excluded for 10 s. The configuration now opens a connection for each request, with 500 ms for its
handshake, and has `fail_timeout=1s`. The two changes were not measured separately.
