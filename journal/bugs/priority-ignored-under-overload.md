# Overload ignored priority with several workers

Alerts 13, found by the alerts tester, a model. 16 cameras offered 80 frames/s to 4 workers that could analyze 36, and `critical` cameras
got no more than `normal` ones.

**Cause.** Saturation meant a mean batch of 5, which 4 cameras a worker cannot reach with one frame in flight each. The capacity was also
overstated, up to 2.4 times, because the meter assumed that any model gains from batches as the reference does.

**Fix.** A stage is also saturated when other frames delay a frame by a third of a sampling slot. The meter extrapolates only to batches of
half a slot, and otherwise reports a busy worker's measured rate.

**Cost.** A slow model that does gain from batches shows a lower capacity while it is lightly loaded.

**Tests.** `TestModelWithCostPerPictureHasItsRealCapacityAndSaturates`.

Those two changes alone gave `critical` 1.5, `high` 2.3 and `normal` 1.3 frames/s. One worker took each burst as a batch of up to 880 ms while
the others were idle. A slow detector's queue is now divided among its workers.
The rates are then 4.1, 3.5 and 1.7. A model that takes 90 ms for any batch still gives 16 cameras 5 frames/s on one worker.
