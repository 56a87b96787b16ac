# Conditional changes, token owners and request limits

## Entity tags

Saves replaced whole cameras and users, so a form that was seconds old undid a demotion, a removal or another admin's zone.

| option for a camera's tag | why not, or why |
| --- | --- |
| `Camera.Revision` | It changes with every epoch and failover, so most saves would fail for no reason. |
| A new stored revision of the declaration | A leader of the previous release drops the field during a rolling upgrade. |
| A hash of the declaration | Viewers could test guesses of the camera's password against it. |
| An HMAC of the declaration | Chosen. Nothing new is stored. |

The gateway compares the tag on a current view and sends the declaration that it saw, which the leader compares again
in the write. Under a leader of the previous release only the first comparison is made.

Outputs were missed at first, although `output set` also reads, edits and writes, and may wait for a password in between. It could bring
back a deleted receiver. An output's tag is its document's revision, which deliveries do not change.

## The last admin

Counting the other admins before a write lets two admins demote each other at once. A write that takes admin access
away therefore names the documents of one remaining admin, and the leader applies it only while those are unchanged.
The bootstrap token does not count when users remove themselves, because they may never have seen it.

## Tokens

A token without a user now has an owner: the user behind the credential that created it. Making it act as that user was
rejected, because the audit log would stop naming the token. Tokens of the previous release have `CreatedBy`, from which
the owner follows, so no migration is needed.

## Limits

`go test ./internal/cli -run - -bench Limits -benchtime 1x` limits the gateway and the control node to 1 GiB.

| step | before | change | after, gateway's peak |
| --- | --- | --- | --- |
| A batch of 30 MB of `{}` | 38 s, 9.4 GiB | Items are counted while they are split, and validated one at a time. | 1.0 to 1.7 s, 160 MiB |
| 2,000 invalid sign-ins of 16 KB | 604 MiB, and the next step ended the gateway | Every body above 1 KiB needs a slot. | no rise above 287 MiB |
| 20 lists of 5,000 users, then of 10,000 tokens | 519 MiB | Replies share a budget of 40,000 items. | 264 to 289 MiB |
| 100 lists of 24,000 cameras | ended the gateway while the budget was taken after the states were collected | It is taken before. | 459 MiB, 12 s |
| 100 lists of 6,000 holds with reasons of 1,000 characters | ended the gateway | They take the budget, and a page converts only its own cameras. | 349 MiB, 0.9 s |
| 100 lists of their audit entries | ended the gateway | A list of events takes the budget once it has read 1,000. | 512 MiB, 5.9 s |
| 20 correct sign-ins at once | 10 refused | An attempt is charged when it gets a hashing slot, not while it waits. | 200 succeed in 7 to 8 s |

The first design exempted bodies below 16 KiB as harmless. Validation multiplies a body of empty objects by about 20,
and anonymous callers can send thousands.

Reserving the `limit` of every event list was rejected: the console and the CLI always ask for 10,000, so four slow readers would have
blocked every short alert list. Gap lists have a budget of their own, which they hold only while they read causes. In one process with the
record nodes, 100 lists of 10,000 gaps took 1,310 MiB of heap before and 365 MiB after, and 100 such timelines 824 and 304 MiB. 100 lists
of 10,000 segments took 472 and 563 MiB in those two runs. They now take the shared budget above 1,000 segments. In three rounds each, that lowered the peak heap
from 450, 486 and 449 MiB to 219, 203 and 213 MiB; all 100 took 3.4 to 4.1 s before and 3.5 to 4.3 s after.

**The limit of 100,000 holds was not reached.** On a heavily loaded machine, about 18,000 took nine minutes, with at most 317 MiB on the
control node and 554 MiB on a record node. A record node rewrites all its holds to confirm one, and here each of two nodes had every hold.
