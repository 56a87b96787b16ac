// Package coded stores a record node's parity rows, and reads video through them. Package parity has the invariants, and
// package repair computes and repairs the rows.
package coded

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/role/record/parity"
	"github.com/faircam/faircam/internal/role/record/volume"
)

const (
	// A parsed manifest of 100 cameras takes 4 MB.
	cachedManifestCount = 16
	maxConcurrentLoads  = 64
	loadTimeout         = 10 * time.Second
)

// Verdict is what the last repair round has decided about a stripe. The zero value, which a stripe has until then, keeps
// other nodes from copying its video.
type Verdict struct {
	// IsWithdrawn means that the stripe excuses no second copy.
	IsWithdrawn bool
	// IsUnrecoverable means that it holds no segment.
	IsUnrecoverable bool
	// OutlivingCameras have a longer retention than the stripe, which does not excuse their second copy.
	OutlivingCameras []string
}

// Stripe is a stripe of which the node has at least the summary of a row.
type Stripe struct {
	*Summary
	name    string
	verdict atomic.Pointer[Verdict]
}

// GetVerdict returns a read-only value.
func (s *Stripe) GetVerdict() *Verdict { return s.verdict.Load() }

// SetVerdict reports whether a segment has lost its excuse or its existence.
func (s *Stripe) SetVerdict(next Verdict) (isLoss bool) {
	previous := s.verdict.Swap(&next)
	return next.IsWithdrawn && !previous.IsWithdrawn || next.IsUnrecoverable && !previous.IsUnrecoverable ||
		slices.ContainsFunc(next.OutlivingCameras, func(id string) bool { return !slices.Contains(previous.OutlivingCameras, id) })
}

type indexedPiece struct {
	*parity.Piece
	stripe *Stripe
}

// Index has the stripes of a store's rows. It is safe for concurrent use.
type Index struct {
	store         *volume.Store
	manifests     *lru.Cache[parity.StripeID, *parity.Manifest]
	manifestReads singleflight.Group

	mutex   sync.RWMutex
	stripes map[string]*Stripe // by row name
	// pieces are ordered by the end of their window.
	pieces map[parity.EpochID][]indexedPiece
}

// NewIndex returns an empty index. The node must call Refresh before it answers for its segments.
func NewIndex(store *volume.Store) *Index {
	manifests, _ := lru.New[parity.StripeID, *parity.Manifest](cachedManifestCount) // It fails only for a size below 1.
	return &Index{store: store, manifests: manifests, stripes: map[string]*Stripe{}, pieces: map[parity.EpochID][]indexedPiece{}}
}

// Refresh loads the stripes that are new in the store, and removes those whose rows it has lost. It reports whether it has
// removed any.
func (x *Index) Refresh(ctx context.Context) (hasRemoved bool, _ error) {
	known, names := x.ListStripes(), map[string]bool{}
	var loads errgroup.Group
	loads.SetLimit(maxConcurrentLoads)
	for _, row := range x.store.ListRows() {
		if names[row.Name] = true; x.findStripe(row.Name) == nil {
			loads.Go(func() error { return x.LoadRow(ctx, row.Name, row.Row) })
		}
	}
	err := loads.Wait()
	known = slices.DeleteFunc(known, func(stripe *Stripe) bool { return names[stripe.name] })
	x.removeStripes(known)
	return len(known) > 0, err
}

// LoadRow adds the stripe of a row, unless the row lacks its summary.
func (x *Index) LoadRow(ctx context.Context, name string, row uint32) error {
	if runs := x.store.GetInventory(name, row).Runs; len(runs) == 0 || runs[0].First != summarySequence {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	summary, err := readSummary(ctx, x.store.Read, name, row)
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.stripes[name] != nil {
		return nil
	}
	stripe := &Stripe{Summary: summary, name: name}
	stripe.verdict.Store(&Verdict{})
	x.stripes[name] = stripe
	for piece := range summary.Stripe.ListPieces() {
		pieces := x.pieces[piece.EpochID]
		x.pieces[piece.EpochID] = slices.Insert(pieces, seekWindow(pieces, summary.Stripe.WindowEnd+1), indexedPiece{piece, stripe})
	}
	return nil
}

// seekWindow returns the number of pieces whose window ends before instant.
func seekWindow(pieces []indexedPiece, instant clock.Time) int {
	return sort.Search(len(pieces), func(index int) bool { return pieces[index].stripe.Stripe.WindowEnd >= instant })
}

func (x *Index) removeStripes(stripes []*Stripe) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	epochs := map[parity.EpochID]bool{}
	for _, stripe := range stripes {
		delete(x.stripes, stripe.name)
		for piece := range stripe.Stripe.ListPieces() {
			epochs[piece.EpochID] = true
		}
	}
	for id := range epochs {
		x.pieces[id] = slices.DeleteFunc(x.pieces[id], func(piece indexedPiece) bool { return x.stripes[piece.stripe.name] != piece.stripe })
		if len(x.pieces[id]) == 0 {
			delete(x.pieces, id)
		}
	}
}

// DropRows deletes the local rows of a stripe, which need not be complete.
func (x *Index) DropRows(name string) {
	for row := range uint32(parity.RowCount) {
		x.store.DropRow(name, row)
	}
	if stripe := x.findStripe(name); stripe != nil {
		x.removeStripes([]*Stripe{stripe})
	}
}

// DropExpiredStripes deletes the stripes all of whose video has expired.
func (x *Index) DropExpiredStripes() {
	expiryTimes := map[string]clock.Time{}
	isExpired := func(stripe *Stripe) bool {
		for piece := range stripe.Stripe.ListPieces() {
			if _, isKnown := expiryTimes[piece.Camera]; !isKnown {
				expiryTimes[piece.Camera] = x.store.GetExpiryTime(piece.Camera)
			}
			if piece.End > expiryTimes[piece.Camera] {
				return false
			}
		}
		return true
	}
	for _, stripe := range x.ListStripes() {
		if isExpired(stripe) {
			for piece := range stripe.Stripe.ListPieces() { // The node with the whole copy may be gone.
				x.store.AdoptExpiredRun(piece.Camera, piece.GetRun())
			}
			x.DropRows(stripe.name)
		}
	}
}

// DropAbandonedRows deletes the expired rows that have no summary, as after a crash of their writer.
func (x *Index) DropAbandonedRows() {
	for _, row := range x.store.ListRows() {
		if row.IsExpired && x.findStripe(row.Name) == nil {
			x.store.DropRow(row.Name, row.Row)
		}
	}
}

func (x *Index) findStripe(name string) *Stripe {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.stripes[name]
}

// ListStripes returns the stripes in no order.
func (x *Index) ListStripes() []*Stripe {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Collect(maps.Values(x.stripes))
}

// GetCompleteRows returns a bit for each row of a stripe of which the node has every chunk.
func (x *Index) GetCompleteRows(name string) (rows byte) {
	stripe := x.findStripe(name)
	for row := 0; stripe != nil && row < parity.RowCount; row++ {
		runs := x.store.GetInventory(name, uint32(row)).Runs
		if len(runs) == 1 && runs[0].First == summarySequence && runs[0].Last == stripe.getLastSequence() {
			rows |= 1 << row
		}
	}
	return rows
}

// GetManifest returns the manifest of a stripe from a local row.
func (x *Index) GetManifest(ctx context.Context, stripe *Stripe) (*parity.Manifest, error) {
	if manifest, found := x.manifests.Get(stripe.Stripe.ID); found {
		return manifest, nil
	}
	results := x.manifestReads.DoChan(stripe.name, func() (_ any, failures error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), loadTimeout) // Other callers may wait too.
		defer cancel()
		for row := range uint32(parity.RowCount) {
			manifest, err := readManifest(ctx, x.store.Read, stripe.Summary, row)
			if err == nil {
				x.manifests.Add(stripe.Stripe.ID, manifest)
				return manifest, nil
			}
			failures = errors.Join(failures, err)
		}
		return nil, failures
	})
	select {
	case result := <-results:
		manifest, _ := result.Val.(*parity.Manifest)
		return manifest, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
