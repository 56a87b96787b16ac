package gateway

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/faircam/faircam/internal/cluster/controlclient"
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

// checkView refuses a read whose answer depends on changes that this gateway is known to lack.
func (s *server) checkView(declaration *route) error {
	if declaration.readsView && s.viewCheck.IsOutdated() || declaration.servesRecordings && s.viewCheck.LacksRecordNode() {
		return newOutdatedViewProblem()
	}
	return nil
}

func newOutdatedViewProblem() error {
	return newProblem(http.StatusServiceUnavailable,
		"this gateway is cut off from the control leader, and lacks its latest changes: use another gateway")
}
