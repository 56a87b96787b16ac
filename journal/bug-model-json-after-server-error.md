# Two errors of a model server selected JSON tensors permanently

**Found by** the clients tester, a model, with a mock server that answered 500 twice.

**Cause.** The first encoding that succeeded was kept, and any error status counted as a refusal of binary tensors. Some servers do refuse them with 500.

**Fix.** Binary tensors are tried again whenever the number of JSON requests has doubled.

**Cost.** A server that takes only JSON gets about 20 refused requests in its first million.

**Test.** `TestBinaryTensorsAreTriedAgainAfterRefusal` fails without the fix.
