# Admission over-admitted a disk that several record nodes share (J1)

**Found by** `scenarios/steady.yaml` on one virtual disk. Without a fault it lost frames 90 times, at 16 s of lag.

**Cause.** Each of eight nodes offered 125 MB/s on the evidence of a 24 MiB burst, so 600 MB/s were admitted to a disk that sustains about 430. The
sustained measurement starts only at a refusal, and there was none.

**Fix.** A node names its device by boot ID and device number until it has a sustained rate, and the nodes and directories on one device divide that
allowance. More needs the 60 s measurement, in which they all write at once. `faircam bench` waits for it. An earlier design rejected this for the
delay, which is the lesser harm. Hosts that share storage below their block devices, and burst credit that outlasts the measurement, still cannot be
seen.

**Cost.** A cluster on one disk is refused for 65 s when it first exceeds about 100 cameras of 4 Mbit/s.

With 150 cameras on that disk, `steady.yaml` waited 62 s, admitted all and held the five promises. It was not repeated with 600.

**Tests.** `TestNodesOnOneDeviceShareItsUnprovenBandwidth` and `TestDirectoriesOnOneDeviceShareItsUnprovenBandwidth`.

No measurement can close the rest. For any duration, a device whose credit outlasts it completes the same writes at the same times as a device that
sustains that rate. `TestMeasurementCannotTellBurstCreditFromSustainedRate` runs both: the results are equal, and the next ones differ more than tenfold. Once the credit ends, the nodes report saturation and admission stops.
