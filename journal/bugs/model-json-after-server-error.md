# Two errors of a model server selected JSON tensors permanently

**Found by** the clients tester, a model, with a mock server that answered 500 twice.

**Cause.** The first encoding that succeeded was kept, and any error status counted as a refusal of binary tensors. Some servers do refuse them with 500.

**Fix.** Binary tensors are tried again whenever the number of JSON requests has doubled.

**Cost.** A server that takes only JSON gets about 20 refused requests in its first million.

**Test.** `TestBinaryTensorsAreTriedAgainAfterRefusal` fails without the fix.

**A regression,** found by the next clients tester, a model. A server that takes only JSON refused a binary request without reading it, and closed the connection. The write often failed before the status was read, which
counted as no refusal, and each failure brought three more binary requests: up to two thirds of the frames failed. A connection that the server closes is now a refusal too, of the encoding and of the batch. It does not
lower the batch size for later requests, because servers also close idle connections. `TestClosedConnectionIsARefusalOfTheEncodingOrBatchSize` fails without that.
