# Steering cameras

## Problem

No command moved a camera. When a simulated one was turned by other means, its zone covered other ground and raised 17 alerts in 22 s.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Where are the turn and the return time? | In the control state; at the gateway; at the camera's owner | At the owner, in memory. A write for each command would make steering depend on a leader, and gateways do not share state. The price is that a new owner does not know the position. |
| What does a new owner do? | Pause analysis until the camera is home; nothing; send it home and keep analyzing | The last, unless it has heard that the camera is away, as a standby or a successor in a planned move does. A pause at every failover would cost alerts on all PTZ cameras, to avoid false ones on the few that are away. |
| A right of its own | A flag in each grant; a role | A role between operator and admin. Users, tokens, groups and the hub's forwarded callers carry it without new fields, and an older gateway gives an unknown role no access. |
| Which position is home? | One that is saved at the first move; a declared preset | Declared. A saved one becomes wrong when an installer aims the camera with another tool, and each failover would then turn it back. Without it, only a camera that raises no alerts moves. |
| How is it unwatched? | Disarm its zones; withhold the frames | Withheld until the first keyframe at home. The detector keeps its background and tracks, and other ground does not enter the search index. |
| A vanished client | The device's own timeout; a stop from the owner | Both. ONVIF counts the timeout in a device's own range, so it is sent in whole seconds, and the owner stops at the exact time. If the owner dies, the device's timeout remains. |
| Which sensor? | The stored number; the main stream's URL | The URL. Numbers shift when a recorder gains a channel, which would move another camera. |

A standby learns within 200 ms that the camera is away, so an owner that has one waits 500 ms before the first move. The console sends one command at a time, because a stop must not overtake its move.

## The substream

`SetVideoEncoderConfiguration` replaces the whole configuration, so the device's reply is sent back with two values changed, except for vendors' extensions. It is refused if both streams have one encoder token.

## Checks

Elements, their order and the actions were compared with ONVIF's WSDL files. The only device was the simulator, whose picture does not follow its position.
