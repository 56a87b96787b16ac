# A second `join --replace` kept the old address

**Found by** the operator tester, a model, by reading: after a change of address, a replacement of some roles and then of the others left the old address in the others' configurations.

**Cause.** The address to replace was that of the last installed role, which could have moved already.

**Fix.** A replacement takes it from each role's own configuration. No cost. **Test:** `TestReplacementMovesARoleAfterAnotherRoleHasMoved`.
