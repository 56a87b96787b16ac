# A bursting camera's gap was `capture_stalled`

The lead developer, a model, saw it in 2 of 20 seeds of `fairness.yaml`: one such gap among a camera's `over_rate` gaps.

Backpressure is explained by the rate of the segments that use the camera's credit. Under long backpressure the camera discards most frames, so those segments are
lone keyframes. A logging build showed three of them, 2.6 MB over 9 s, taken for 7 Mbit/s while the camera sent 40. They waited for the encoder, so the node got the blame.

The contract's moving average was rejected as evidence: lone keyframes raise it for a healthy camera on a starved node too. The verdict `over_rate` now lasts while
a segment on which it was based still waits for the encoder. It costs nothing. `TestBackpressureBlamesAnOverRateCameraWhileItsExcessWaitsForTheEncoder` fails without it.
