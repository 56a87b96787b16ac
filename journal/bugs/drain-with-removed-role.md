# A machine with a decommissioned role could not be drained

**Found by** the operator tester, a model, in a rolling upgrade. `drain MACHINE` stopped with 409 at the removed node, and the `undrain` that it advised made that node active and `node_down`.

**Cause.** Both commands applied to every registered node of the machine, and a removed node stays registered for 30 days.

**Fix.** They omit a removed node of a machine that is in use without it, and say so. An `undrain` still takes back every node of a machine that is removed, or whose decommission
was refused halfway, unless the machine was drained before.

**Cost.** In that last case each removed node needs an `undrain` by its name. **Test:** `TestDrainAndUndrainOfAMachineOmitItsRemovedRole`.

The control tester, a model, found that `undrain MACHINE` then no longer reverted a refused decommission of a drained machine, although the error said so. The two states look alike, so `undrain` cannot decide. Instead, a command that gets 409
at one node of a machine gives the nodes before it their earlier states. After any other error, or if that fails, it names the nodes to undrain. The tester's script passes with and without the drain.
**Test:** `TestRefusedDecommissionOfAMachineLeavesItsNodesInTheirStates`.
