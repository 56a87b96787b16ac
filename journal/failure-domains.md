# Failure domains

**Problem.** Machines fail a rack at a time. With copies only on distinct machines, 7 of 30 cameras had both in one rack.
Worse, a takeover fenced all members but one, so two members in a dead rack blocked the seal of every camera that the rack owned.

## The rule

An epoch fixes each member's domain. A write quorum is two domains. Every count of "two members" or "all but one" in the
protocol became one of two questions, both answered by `Epoch.HasWriteQuorum`: is this set a quorum (commit, publication,
proof of no fence, read confirmation), or does the rest contain none (fence, proof of absence). An epoch without domains
is the special case in which each member is its own, so there is one code path.

| option | result |
| --- | --- |
| Spread copies, keep the old fence rule | A dead rack with two members blocks the seal. |
| Fence by domain, and let the writer fall back to one domain when the others are unreachable | A partitioned owner acknowledges past the seal. As a mutation, the simulation reports a lost segment. |
| **No fallback. With one domain up, control asks for a plain epoch.** | Safe. With two domains the writers wait for control to notice the outage, which takes 4 s. With three they do not wait. |

The simulation has six layouts with two or three domains, and adds three faults: a rack's power loss, a partitioned rack whose
owners keep writing, and a fenced replica that restarts without control and can then reach only the old owner.

**Wrong guess.** I first erased the domains at the final seal, to save space. Seed 105 then confirmed a stale view from two
members of one rack. They are now erased only when repair changes the nodeset.

I also let one fenced member seal when all the others shared a domain. Seed 299 then sealed a segment that never had a second copy.
A seal needs two answering members again, as before, unless the epoch has only two. Placement gives every nodeset two members
outside any one domain when the cluster has them.

Writers of the first release ignore domains, so a fence by domain would be unsafe for them. They declare no format when they open
an epoch, and get a plain one.

## A seal acknowledges too

**Problem.** The audit saw a segment acknowledged on two machines of one rack, a second after another rack died. The simulation
checked domains only in the writer's acknowledgements. With the same check at each seal, seed 10 failed, as did a rack's power loss.
One count of "two members" had survived the conversion: a takeover gave the tail a second copy on the next member of the nodeset.

The takeover now copies until the holders are a write quorum. It accepts one domain only if no member of another has answered
within 750 ms, which one failure among three domains cannot cause. A listing also waits for holders in two domains, and the successor
publishes a recovered segment's event only with those. 3,000 seeds pass, with and without domains.

Falling back to the same rack when the other rack's member refuses the copy was rejected. That is a second failure, which already blocks
a seal, and the successor's spool loses nothing meanwhile.

## Measured

`scenarios/racks.yaml` on 20 virtual machines with 62 cores: 240 cameras, 1.07 Gbit/s, three racks of four machines. The power loss
drops unsynced writes and resets no connection. Each row is one fault of 25 s. Both runs passed P1 to P5.

| run | fault | worst gap | lag | alert |
| --- | --- | --- | --- | --- |
| BBR | power loss | 2.0 s | 2.4 s | 551 ms |
| BBR | partition, with the cameras still reaching the rack | 0 | 2.6 s | 242 ms |
| CUBIC | power loss of the control leader's rack | 4.0 s | 3.8 s | 202 ms |
| CUBIC | partition, from the cameras too | 1.6 s | 2.3 s | 215 ms |

A first attempt at the second run failed, with a gap of 26 s. Its set-up had copied the first control node's files without a sync, the power
loss emptied them, and the partition then took a second of the three control nodes.

## A successor that cannot seal

Without named racks, or after failures in two, the unfenced members can still hold a write quorum. The successor must not acknowledge, and used to
lose video once its spool was full.

| option | why not |
| --- | --- |
| Write the new epoch at once and trim it at the seal | Acknowledged segments would change, or readers would have to merge. |
| Seal after a timeout | A partitioned owner may still be acknowledging. |
| **Store the overflow on two record nodes, in an import epoch that is sealed as empty** | Chosen. Readers, repair and other imports ignore it. It costs a second copy of that video until it expires. |

A small local file locates each such segment, so a restart of the successor loses none. Losing the successor's disk as well loses
the unacknowledged video, as a listed gap.

## A local first copy: not built

On a converged machine it would cut a camera's traffic from 21 to 13 Mbit/s by arithmetic: 0.3 Gbit/s for 40 cameras, on a link of 10.
But the owner's machine would be a member of all its nodesets. Its death would use up the one failure that a seal tolerates, and
any second member that is rebooting would block the takeover. The slow link that it helps already gets one copy, through forwarding.

## Sealing an epoch of two members

**Problem.** A successor could seal such an epoch through one member, if it could record elsewhere. A restarted member without
control takes the other member's answer as proof that it was never fenced. The two rules do not intersect: in a scripted
simulation the old owner's epoch was confirmed as the newest after its seal. Random seeds missed it, since clusters with nodesets
of two never had a third machine.

| option | result |
| --- | --- |
| Require two answers for the proof | With two record machines and no control, one restart stops recording. |
| Store the fence on disk | A new write in the takeover, and a disk that is rolled back forgets it. Not built. |
| Require both members for the seal (chosen) | If the owner and one of two machines die, the successor spools until that machine returns or is decommissioned, as in larger nodesets. |

## A seal without the holders

**Problem.** On a real cluster the owner and both holders were killed, and the holders decommissioned. The successor's video was
complete, but the 4 s acknowledged before were a gap with the cause `starting`, and the status had no problem. A spare member
learns the watermark only with a write, so the seal was empty, and the loss audit compares only sequences below a seal.

A provisional seal would let returning disks extend it, but it would also block pruning and the decommission without a limit.
Instead the seal says that its tail is lost, and control records a loss from its end until the dead members went down.

**Wrong guess.** The first system test passed with the remote spool disabled, even through an outage of 32 s: the test camera
buffered what the capture node did not read. It now waits until the running record nodes hold the overflow.

## The limit of the slow-disk simulation

With normal fsyncs of 300 to 600 ms and one disk at 2 s or more, 40 seeds give a worst lag of 1.39 to 1.73 s, and 10 exceed the
test's 1.6 s. The design bounds it by 1.8 times the slowest normal fsync, one tick and one more fsync: 1.8 s. The 1.6 s was one
sample. That test is unchanged, and a second checks the derived bound with ten other seeds.
