# A rolled-back disk waited 4 hours for a stopped drained node

The storage fixer, a model, found it by reading the code.

**Symptom.** A record node started on an old image of its disk while another member of the nodeset was drained and stopped. The segments that the image lacked kept one copy for 4 hours.

**Cause.** Repair waits for a drained member that may have the missing copy, unless a later fault explains its absence. An empty or failed disk counted as such a fault, but an old one did not.

**Fix.** A running node writes each change of the control state to its disks, including that of a node going down. It now reports the time from its disks' oldest record to its start. If the drained node
went down within that time, the disk may be old, and repair does not wait. Counting every restart instead would copy a drained node's video in each rolling upgrade.

**Cost.** If two members really were down together, the drained one's video is copied early.

**Test.** `TestStoppedDrainedNodeDelaysRepairAfterARestartButNotAfterARollback`. The fix was not run on real processes.
