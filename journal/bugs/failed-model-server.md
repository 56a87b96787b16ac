# A failed model server took the frames from the working one

Alerts 2, found by the alerts tester, a model. After one of two model servers exited, every camera stopped being analyzed, and the status
blamed the working node.

**Cause.** An error counted as a latency sample, so the failed node was the fastest and set a timeout that the working one could not meet. A
lane remembered only one failed connection, and detect nodes counted failed batches as capacity.

**Fix.** A connection whose last result is an error sets no timeout. A failed frame is resent to each other node. A node is suspended when a
camera for which it failed succeeds elsewhere, and resumed by a probe without an error. Probes repeat a frame that has succeeded. The model
client also got dial and handshake timeouts, as the design review advised.

Suspending after errors for several cameras was rejected: two misconfigured cameras would suspend every node.

**Cost.** A camera whose frames fail everywhere sends one extra frame to each detect node every 10 s. If every node fails, none is blamed,
and the lanes show the error.

**Tests.** `TestFailedDetectorsCostNoFrameAndAreReported`, `TestErrorSetsNoTimeoutAndSuspendsNothingByItself`, `TestErrorsAreNoCapacity`.
