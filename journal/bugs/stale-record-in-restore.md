# A restore took an outdated removal or retention from record nodes

Two leads of an earlier tester, a model. The control fixer reproduced them on the controller.

- **A camera that was added again stayed removed.** One record had the removal, and a later one could not undo it. Records now return a camera's ended removals, which
  outrank the removal in either order.
- **A retention that was set during an upgrade was reverted.** 050efbe drops `RetentionRevision`, so its records never outranked the backup. Without that field, a record that
  is newer than the backup now counts at its own revision. Nothing was deleted by it, since expiry is frozen until the admin confirms the value.
- **A restore on an emptied machine took the retention from its kept `--retention`.** The operator tester, a model, found that. The backup's value now counts at the backup's revision.
- **Not reproduced:** a reverted release of a hold. Records of 050efbe have `ReleasedHolds`; [a 62b128f leader](state-lost-under-first-release-leader.md) dropped them.
- **Tests.** `internal/role/control/record_merge_test.go`.
