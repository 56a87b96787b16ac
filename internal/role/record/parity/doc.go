// Package parity decides how Reed-Solomon rows replace the second copy of video. It does no I/O, reads no clock and
// iterates in a fixed order, so a seeded simulation runs the same code as a record node.
//
// A segment's first copy stays in a data volume. Its second copy is in the journal of the epoch's encoder. After each
// window, the encoder packs the journal's segments into the columns of a stripe, and computes RowCount rows. Columns and
// rows are the stripe's shards. Each row is stored with the Manifest. A repair round then drops the journal copies.
//
//	journal copy --Pack--> rows stored --Assess: AllowsDrop--> coded --expiry of the window--> deleted
//	     |                      |                                |
//	     +--- in no stripe -----+--> second data copy <--- Assess: no ExcusesSecondCopy
//
// The invariants:
//
//  1. A stripe has only acknowledged segments of one window and one retention, whose bytes were verified (Pack).
//  2. A stripe's ID is a hash of its manifest. A row never changes, and is confirmed only after it is fsynced.
//  3. A stripe has ToleratesMachines if every segment outside journals, and every row, has a holder that has answered
//     and is not leaving, and no machine serves two shards. With at most RowCount shards in each failure domain it has
//     ToleratesDomain. A row counts only on a member of every epoch of the stripe (Assess).
//  4. A journal copy is deleted only once it is fsynced in a data volume, or is before the expiry time, or its stripe
//     has had the tolerance that control requires, in a Survey that began after the local row was stored. A node's
//     rounds do not overlap, so none drops a copy that a later one has counted.
//  5. A stripe excuses the second copy of unheld video only while it is recoverable and the cluster has a machine for
//     each shard. That is decided again in every round, and only from complete knowledge.
//  6. A fence or a tail query counts coded segments toward the watermark (Stripe.GetLastSequence).
//  7. The segments and rows of a stripe are deleted only before the expiry time, which is the end of a window. Control
//     chooses that time first, and commits it once each held segment before it has whole copies on other machines, or no
//     member has it in a copy or in a stripe that is not known to be unrecoverable.
//  8. The status is healthy once every node has had a round without pending work. That round began after the node last
//     received a copy, and after any node last started, lost a copy or withdrew a stripe. A decommission ends only then,
//     and only if those rounds began after the node's last epoch was sealed.
package parity
