# An import could not remove a space from a username

- **Found by** the API tester, a model: the cell `admin` left the stored `admin ` "unchanged".
- **Cause.** To let an export import unchanged, a trimmed cell that equalled the trimmed stored value kept that value.
- **Fix.** Only the untrimmed export keeps it. A username that differs only in outer spaces keeps the stored password, for the same host.
- **Tests.** `TestExportChangesNoStoredCamera`, `TestRemovingASpaceFromTheUsernameKeepsThePassword`.
