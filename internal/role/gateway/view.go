package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/clock"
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
	_, _ = fmt.Fprintln(digest, control.GetSettings().Retention)
	for _, camera := range control.ListCameras() {
		writeCameraSettings(digest, camera)
	}
	for _, kind := range slices.Concat(auth.ListedKinds, output.ListedKinds, []string{controlclient.SiteTimeZoneKind}) {
		for _, document := range control.ListDocuments(kind) {
			_, _ = fmt.Fprintln(digest, kind, document.Key, document.Revision)
		}
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// writeCameraSettings writes every field of camera except those that recording changes, so a new field is covered.
func writeCameraSettings(writer io.Writer, camera cluster.Camera) {
	_ = json.NewEncoder(writer).Encode(camera.Spec) // It holds pointers, and only strings and finite numbers.
	camera.Spec, camera.Revision = cluster.CameraSpec{}, 0
	camera.Owner, camera.Standby, camera.Candidate, camera.LastMove = "", "", "", cluster.Move{}
	camera.Epochs, camera.LastEpoch, camera.PagedBefore = nil, 0, 0
	camera.ExpiredBefore, camera.PrunedIntervals, camera.Revived = 0, nil, cluster.RevivedVideo{}
	camera.Holds = convertSlice(camera.Holds, func(hold cluster.Hold) cluster.Hold {
		hold.Stored, hold.IsEmpty = clock.Interval{}, false
		return hold
	})
	slices.SortFunc(camera.Holds, func(a, b cluster.Hold) int { return strings.Compare(a.ID, b.ID) })
	_, _ = fmt.Fprintln(writer, camera) // Unlike JSON, this does not distinguish nil from empty.
}
