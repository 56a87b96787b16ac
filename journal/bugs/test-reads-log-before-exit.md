# A test read a node's log before the node had exited

**Found by** CI, in one run of `TestReplacedMachineCannotUseItsNamesAgain`. The replaced record node's log lacked the error that names its replacement.

**Cause.** The test took the release of the data directory's lock for the end of the process. A node unlocks the directory when it closes its environment, and
`main` prints the error afterwards. On a busy host that took up to 4 ms in 24 exits, and the test polls every 200 ms. The product is right: the message is always written.

**Fix.** The test waits for both the lock's release and the message, within the same timeout. No other test reads a log after it has polled the lock.

**Test.** With a build that sleeps for 500 ms before it prints its error, the former test failed 3 of 3 times with CI's message, and the present one passed 3 of 3.
