# One camera must not delay another's deliveries

## Problem

An output sent a batch over 16 lanes and waited for all of them. One slow or refused message stopped every camera.

## Options

| option | outcome |
| --- | --- |
| More lanes, without the barrier | Cameras that share a lane still block each other. |
| Drop a message after some attempts | Loses alerts during an ordinary outage. |
| A queue for each camera, retried without limit | Isolates, but one camera pins the cursor and fills memory, and then blocks the rest. |
| **The same, and refusals are stored as events** | Chosen. A message is set aside only if the receiver calls it invalid, or if its camera has failed for a minute while others succeed. An outage therefore refuses nothing. |

Cameras whose last attempt was slow or failed share half of the 64 slots. `Retry-After` delays only its camera, because
a receiver that limits one camera would otherwise stop all.

## Results

`faircam up --simulate 8` for 75 s, with a webhook that misbehaves for two cameras. The figures are for the other
cameras' 19 alerts, from capture to receipt. One run each, at a load average near 55.

| webhook | first release | now |
| --- | --- | --- |
| replies after 7 s | all delivered, worst 6,920 ms | all, worst 20 ms |
| replies 400 | 2 delivered; no problem in the status | all, worst 22 ms; `output_refused` |

## MQTT

Version 3.1.1 has no negative acknowledgement, so Mosquitto confirms a message that its access list drops. The output now
connects with version 5, and with 3.1.1 only if the broker refuses that. The availability message uses the same JSON
envelope as events instead of the customary bare `online`, so that a subscriber of `faircam/#` keeps parsing.
