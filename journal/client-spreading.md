# Clients and saturated gateways

## Problem

At 6,000 cameras every client used its first URL. One gateway sent 1.3 to 2.3 Gbit/s, and its consoles got alerts up to 1.3 s after the others.

## Spreading

| option | result |
| --- | --- |
| A random gateway for each command | Rejected on paper: a script's next command could reach a gateway whose view lacks its last change. |
| Order the URLs by a hash of each with a key | Chosen, with the host name as the CLI's key. The clients of a failed gateway spread too, which a rotated list does not give. |

With `readers.spread_playbacks`, the benchmark's steady playbacks take the gateways in turn. At first every scenario did so, which lightened the load of existing fault tests, so they are back
on one gateway. The players of a timeline entry always share the first, because overloading it is their purpose.

## Alerts beside a saturated gateway

A client moved only after 600 ms of silence, and a saturated gateway is late without being silent. Moving on late keepalives was rejected: it needs a threshold, and
acts after alerts were late. `StreamAlerts` follows two gateways and takes the first copy. Each stream fails over within its own half of the URLs, so the two never meet.

`saturated-gateway.yaml`, one run each on 8 idle CPUs, in ms. The limit is 161.

| consumers | onset to alert during the fault: p99, max | first consumer to 90% of them, whole run: p99, max |
| --- | --- | --- |
| One stream | 376, 411 | 122, 314 |
| Two streams | 202, 222 | 1, 3 |

It doubles the gateways' alert streams. Other scenarios keep one stream, because two would hide a gateway that drops an alert.

## The console

A console talks only to the load balancer that served it, so it cannot name a second gateway. The event stream's reply names its gateway. A second stream, of alerts only, reconnects until that name differs from the
first stream's, and ends when it no longer does. It needs no cursor, because the first stream replays everything. A parameter that makes the wrong gateway refuse was rejected: it depends on the proxy's retry settings.

The first version tried once after each doubling delay. With two gateways behind a busy round robin, that leaves 1 console in 128 without a second stream after a minute, so it now tries four times in a row.
A console with one gateway makes four short requests a minute. The browser test shows a stream on each of two gateways behind nginx; its latency beside a saturated one was not measured.
