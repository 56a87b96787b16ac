# The manual's backup command could destroy the last backup

**Found by** the operator tester, a model, by reading. Without a quorum `faircam backup -` fails, but the shell had already truncated the file, and the pipeline had gpg's status.

**Fix.** The example sets `pipefail`, and renames the new file only after success. It has no test.
