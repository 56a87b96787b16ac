package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/viewcheck"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/escalation"
	"github.com/faircam/faircam/internal/role/gateway/output"
)

const (
	maxViewSyncsPerSecond = 20
	viewSyncTimeout       = 5 * time.Second
)

// viewGuard checks that the view of the control state is current enough for an answer.
type viewGuard struct {
	control         *controlclient.Client
	viewCheck       *viewcheck.Checker
	viewSyncLimiter *rate.Limiter
	viewSyncs       singleflight.Group
}

// syncView catches up with the changes made through other gateways before the call. It precedes each statement that an
// ID or a token is unknown. Concurrent calls share one request, at a rate that callers cannot raise.
func (g *viewGuard) syncView() error {
	if !g.control.IsConnected() {
		return fmt.Errorf("%w: this gateway reaches no leader: retry, or use another gateway", controlclient.ErrUnavailable)
	}
	_, err, _ := g.viewSyncs.Do("", func() (any, error) {
		time.Sleep(g.viewSyncLimiter.Reserve().Delay())
		g.viewSyncs.Forget("") // A later caller needs a later request.
		ctx, cancel := context.WithTimeout(context.Background(), viewSyncTimeout)
		defer cancel()
		return nil, g.control.SyncView(ctx)
	})
	return err
}

// confirmView reports whether the view has the listed changes from before the call, as the leader or else peers show.
func (g *viewGuard) confirmView() bool {
	var syncErr error
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		syncErr = g.syncView()
	}()
	select {
	case <-isDone:
		return syncErr == nil || g.viewCheck.ConfirmWithPeers()
	case <-time.After(viewcheck.LeaderTimeout):
		if g.viewCheck.ConfirmWithPeers() {
			return true
		}
		<-isDone
		return syncErr == nil
	}
}

// checkView refuses a read whose answer depends on changes that this gateway may lack.
func (g *viewGuard) checkView(declaration *route) error {
	confirmAfterOutage := func() bool { return g.viewCheck.WaitForLeaderAfterOutage() && g.confirmView() }
	if declaration.readsView && !g.confirmView() && !confirmAfterOutage() || declaration.servesRecordings && g.viewCheck.LacksRecordNode() {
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
	_, _ = fmt.Fprintln(digest, control.GetSettings().Retention.Nanoseconds())
	for _, camera := range control.ListCameras() {
		writeCameraRevisions(digest, camera)
	}
	for _, kind := range slices.Concat(auth.ListedKinds, output.ListedKinds,
		[]string{controlclient.SiteTimeZoneKind, controlclient.CellKind, escalation.LimitKind}) {
		for _, document := range control.ListDocuments(kind) {
			_, _ = fmt.Fprintln(digest, kind, document.Key, document.Revision)
		}
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// writeCameraRevisions writes the revision of what admins declare, and the fields of holds and losses that control
// changes. It names each value, so that a new field of a type changes no digest.
func writeCameraRevisions(writer io.Writer, camera cluster.Camera) {
	_, _ = fmt.Fprintln(writer, camera.ID, camera.GetDeclaredRevision())
	compareIDs := func(a, b cluster.Hold) int { return strings.Compare(a.ID, b.ID) }
	for _, hold := range slices.SortedFunc(slices.Values(camera.Holds), compareIDs) {
		_, _ = fmt.Fprintln(writer, "hold", hold.ID, hold.IsPending)
	}
	for _, loss := range camera.Losses {
		_, _ = fmt.Fprintln(writer, "loss", int64(loss.Interval.Start), int64(loss.Interval.End), string(loss.Cause),
			int64(loss.DetectedAt), int64(loss.AcknowledgedAt))
	}
}
