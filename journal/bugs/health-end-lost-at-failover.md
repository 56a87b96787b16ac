# An output misses the end of a problem when its gateway changes (open)

Found by the clients tester, a model: after a partition of the gateway that did not deliver, the receiver had the beginning of its `node_down` and no end.

- **Cause:** each gateway derives `health` events from its own previous status. Both deliver during the partition, and one stops when it heals, possibly before its next refresh. The other never saw that beginning.
- **No fix was tried.** It needs the problems that a receiver was told of in the output's progress, so that the remaining gateway can end them.
- **Test:** `TestReceiverGetsTheEndOfNodeDownAfterAGatewayReturns`, an expected failure. It runs both monitors and stands in for the election, so a fix in the outputs must extend it.
