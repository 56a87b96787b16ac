# Recovering from a lost quorum

## Problem

With two of three control machines lost, the documented steps ended in "cannot join yet", and 11 to 17 of 30 cameras
stayed unrecorded. Editing the survivor's flags worked. When the two machines returned they still had a quorum of the old
cluster, so there were two leaders, each able to open epochs.

## Options

1. **Restore a backup.** It loses whatever no view holds, and does nothing about the machines that return.
2. **Force a new etcd cluster on the survivor, and nothing else.** etcd tells a removed member to stop, but only if the two
   can talk. Two old members that return while the survivor is down or cut off elect a leader.
3. **Also revoke the old members' certificates.** Not built. Nodes that have seen the revocation refuse them, but the old
   members cannot learn why, and keep leading the nodes of their own machines. They must also join again by hand.
4. **A generation that every node carries (chosen).** The survivor keeps its log and raises the generation. Heartbeat
   replies spread it, nodes store it, and every call to control includes it. An old member stops at its first contact with
   any such node, stores the generation, and can then only rejoin as a learner.

A number alone would let any node's certificate stop the control nodes for good, so it has a MAC under the root key.

What remains is a partition in which the old members reach only nodes that have not heard of the recovery. No protocol can
tell them, and it ends with the first message from the other side.

## A wrong guess

I first left `faircam restore` alone. After any recovery, the nodes' stored generation would then have stopped the restored
control node before it was ready. A restore now starts a generation too, which also stops the machines that it replaces.
