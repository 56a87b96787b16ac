# A replaced or reused disk was not writable in a system installation

**Found by** the operator tester, a model. After `disk format` on a new file system the record node could not use the disk. Nor could it after `join --replace` with reused disks, if the
new machine gave the user `faircam` another ID.

**Cause.** Only `init` and `join` changed an owner, and only that of the directory.

**Fix.** `disk format` gives a directory of root to `faircam`, if that user exists. `init`, `join` and `restore` also transfer the files that have the owner of the directory's lock file. An unconditional
recursive change was rejected, because `--disk` can name a directory with other users' files.

**Cost.** One pass over the files of a reused disk. **Tests:** `TestReusedDiskGetsTheNewUserID` and `TestNewDiskOfRootGoesToTheServiceUser`, which need root.

**A kept configuration.** A fixer, a model, noticed that a `join` that finds a configuration transferred only the data directory. On real processes, with `/etc/faircam` copied to a machine with another user ID,
the record node stayed down. Such a join now transfers each configured disk that has a lock file. It leaves a missing disk and an empty mount point alone, and a failure is only a message, since
a node runs with a failed disk. **Test:** `TestDisksOfAKeptConfigurationGetTheNewUserID`, which needs root.
