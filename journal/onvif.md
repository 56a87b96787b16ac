# Adding cameras by ONVIF

## Problem

Adding a camera needed its vendor's RTSP paths, and an import's dry run passed 40 wrong ones. With the defaults, 40 new cameras then raised 1,344 alerts in 68 s.

## Decisions

| question | options | choice |
| --- | --- | --- |
| When is the device read? | At each connection, or once at admission | Once. Media2 defines a stream URI as lasting, and a reconnect storm or a failover must not wait for four SOAP calls. `camera set --onvif` reads again. |
| Who reads? | The CLI, a gateway or a capture node | A capture node, the only role that is known to reach the cameras. The API, CSV files and the console then share one path. |
| A library? | Generated bindings, or six calls by hand | By hand, in 500 lines. No Go library was tried. Bounding replies, confining hosts and counting logins are the work, and Digest is shared with RTSP. |
| Which login? | Both at once, or as the device asks | As it asks, by Core 5.9.1: 401 means Digest, and a `NotAuthorized` fault a UsernameToken. A wrong password costs one failed login, also for 16 rows of one recorder. |
| Reported addresses | Trust, refuse or replace | Replace the host. A device behind NAT reports its private one, and a hostile one could name any. |
| Passwords in a search | To every answer, or only to named targets | Any host can answer WS-Discovery, so that sends none. A range gets it only after a SOAP reply, and never by Basic. |
| Several sensors without `onvif_sensor` | Refuse, or take the first | The first, with a warning. go2rtc presents each stream as a source, and reports 1920x1080 for all. |

`discover` omits admitted cameras. Otherwise importing its file a second time would reset their detectors to `none`.

## Checks

The calls' elements and actions were compared with ONVIF's WSDL files. go2rtc 1.11.0 as a device was discovered by its address, and both of its streams were recorded; it checked no login.
The npm client `onvif` 0.8.3 read the simulator's profiles and URIs by Media and Media2, with Digest and with a UsernameToken and a clock that was 12 hours off. So each login is checked
against another program only through the simulator. WS-Discovery was answered only by a script written for the check.

Forty simulated cameras on 40 addresses in a network namespace, one run on a loaded host:

| step | seconds |
| --- | --- |
| WS-Discovery | 3.1, which is its three rounds |
| Import, which reads every device for the dry run and again to apply | 0.2 |
| From the start until all are recording | 5.7 |
| A /24 with 40 devices of 40 sensors | 2.2, which is the connection timeout |

With 40 simulator processes of one camera each, half of them with Media and a UsernameToken and all with clocks 1 to 40 hours off, all were recording 4.1 s after the search of their /26 began.
`TestStreamThatGo2RTCReportsHasItsVideo` keeps the check against go2rtc (1.9.14). The npm client read both kinds again; it is in no test, since it would be a dependency for one call.

[PTZ, the substream's settings](ptz.md) and [SD cards](sd-cards.md) have entries of their own.
