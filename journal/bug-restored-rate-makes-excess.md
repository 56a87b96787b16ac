# Video at a bitrate that a restore had lost counted as excess

**Found by** the storage developer and the control tester, both models, by reading. It was reproduced in a unit test only.

**Cause.** A restored state says that a camera's bitrate has not changed since before the backup. A restarted record node believed that, and compared video at a later, higher rate with the old budget.

**Fix.** A budget's interval starts no earlier than the control generation. The cost is that excess from before a restore cannot be proved after a restart.

**Test.** `TestVideoOfARateThatARestoreLostIsNotExcessAfterARestart`.
