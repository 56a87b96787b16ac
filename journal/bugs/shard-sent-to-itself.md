# A record node crashed during a rebuild

**Symptom.** `bufferpool: Retain called on a released buffer`, on record nodes of a nearly full cluster with a rack down.

**Cause.** A rebuilt segment was a slice of the decoder's buffer. That was safe while TLS copied it. Once ciphertext bypassed TLS, a connection within the process retained it, and a node has one when it is the destination of its own transfer.

**Why no test saw it.** The repair tests' nodes reached themselves through the fake network. They now use the product's local connection, and `TestVideoReturnsToTwoCopiesWhenTooFewMachinesRemain` panics without the copy.
