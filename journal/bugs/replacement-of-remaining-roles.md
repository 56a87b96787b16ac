# A second `join --replace` kept the old address

**Found by** the operator tester, a model, by reading: after a change of address, a replacement of some roles and then of the others left the old address in the others' configurations.

**Cause.** The address to replace was that of the last installed role, which could have moved already.

**Failed attempt.** The first fix took it from each role's `advertise`. A later tester, a model, showed that this overwrote a role's own address, such as one on a storage network.

**Fix.** A replacement also moves the address on which a role listens if the machine no longer has it, so the role could not start. A role that listens on all interfaces still needs an edit of its `advertise`.

**Tests.** `TestReplacementMovesARoleAfterAnotherRoleHasMoved` and `TestReplacementKeepsARolesOwnAddress`.
