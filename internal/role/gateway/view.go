package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/viewcheck"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/output"
)

const (
	maxViewSyncsPerSecond = 20
	viewSyncTimeout       = 5 * time.Second
)

// syncView catches up with the changes made through other gateways before the call. It precedes each statement that an
// ID or a token is unknown. Concurrent calls share one request, at a rate that callers cannot raise.
func (s *server) syncView() error {
	if !s.control.IsConnected() {
		return fmt.Errorf("%w: this gateway reaches no leader: retry, or use another gateway", controlclient.ErrUnavailable)
	}
	_, err, _ := s.viewSyncs.Do("", func() (any, error) {
		time.Sleep(s.viewSyncLimiter.Reserve().Delay())
		s.viewSyncs.Forget("") // A later caller needs a later request.
		ctx, cancel := context.WithTimeout(context.Background(), viewSyncTimeout)
		defer cancel()
		return nil, s.control.SyncView(ctx)
	})
	return err
}

// confirmView reports whether the view has the listed changes from before the call, as the leader or else peers show.
func (s *server) confirmView() bool {
	var syncErr error
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		syncErr = s.syncView()
	}()
	select {
	case <-isDone:
		return syncErr == nil || s.viewCheck.ConfirmWithPeers()
	case <-time.After(viewcheck.LeaderTimeout):
		if s.viewCheck.ConfirmWithPeers() {
			return true
		}
		<-isDone
		return syncErr == nil
	}
}

// checkView refuses a read whose answer depends on changes that this gateway may lack.
func (s *server) checkView(declaration *route) error {
	if declaration.readsView && !s.confirmView() || declaration.servesRecordings && s.viewCheck.LacksRecordNode() {
		return newOutdatedViewProblem()
	}
	return nil
}

func newOutdatedViewProblem() error {
	return newProblem(http.StatusServiceUnavailable,
		"this gateway is cut off from the control leader, and may lack its latest changes: use another gateway")
}

// computeViewDigest covers what the routes with readsView list, apart from live state such as owners.
func computeViewDigest(control *controlclient.Client) string {
	digest := sha256.New()
	_, _ = fmt.Fprintln(digest, control.GetSettings().Retention)
	for _, camera := range control.ListCameras() {
		holdIDs := convertSlice(camera.Holds, func(hold cluster.Hold) string { return hold.ID })
		slices.Sort(holdIDs)
		// These hold only strings and finite numbers.
		_ = json.NewEncoder(digest).Encode([]any{camera.ID, camera.Spec, camera.RemovedAt, holdIDs, len(camera.Losses)})
	}
	for _, kind := range slices.Concat(auth.ListedKinds, output.ListedKinds, []string{controlclient.SiteTimeZoneKind}) {
		for _, document := range control.ListDocuments(kind) {
			_, _ = fmt.Fprintln(digest, kind, document.Key, document.Revision)
		}
	}
	return hex.EncodeToString(digest.Sum(nil))
}
