package hub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

// UnreachableResource is the api.Problem.Resource of a request for a cell that this gateway does not reach.
const UnreachableResource = "cell"

func newUnreachableProblem(name, cause string) error {
	problem := api.NewProblem(http.StatusServiceUnavailable, "cell %q is unreachable (%s): retry, or use the cell's own "+
		"console", name, cmp.Or(cause, "no reply"))
	problem.Resource = UnreachableResource
	return problem
}

// explainFailure converts the error of a request to the cell into a problem for the hub's caller.
func (l *link) explainFailure(err error) error {
	problem, isProblem := errors.AsType[*api.Problem](err)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, context.Canceled): // The session has ended, or else the caller has gone.
		return newUnreachableProblem(l.name, strings.Replace(describeError(err), context.Canceled.Error(), errSilence.Error(), 1))
	case !isProblem:
		return newUnreachableProblem(l.name, describeError(err))
	case problem.Status == http.StatusUnauthorized: // The caller's own credential is valid.
		return newUnreachableProblem(l.name, problem.Detail)
	default:
		return problem
	}
}

// Call is a call of a cell's API in the name of a caller of the hub.
type Call struct {
	Cell   string
	Caller federation.Caller
	Method string
	// Target is the path with its query.
	Target string
	// Header and Body may be nil.
	Header http.Header
	Body   io.Reader
}

// Forward returns the cell's reply, which is untrusted, and whose body the caller closes. It fails at once for a cell
// that is unreachable, and ends when the cell becomes so. It never repeats a change.
func (s *Service) Forward(ctx context.Context, call Call) (*http.Response, error) {
	cell := s.getLink(call.Cell)
	if cell == nil {
		return nil, NewUnknownCellProblem(call.Cell)
	}
	target, ctx, release, err := cell.joinSession(ctx)
	if err != nil {
		return nil, err
	}
	header := http.Header{}
	maps.Copy(header, call.Header)
	federation.SetHeader(header, federation.CallerHeader, call.Caller)
	response, err := target.send(ctx, call.Method, call.Target, header, call.Body)
	if err != nil {
		release()
		if call.Method != http.MethodGet && call.Method != http.MethodHead {
			err = fmt.Errorf("%w; it may have applied the change", err)
		}
		return nil, cell.explainFailure(err)
	}
	response.Body = releasingBody{response.Body, release}
	if response.StatusCode == http.StatusUnauthorized {
		defer response.Body.Close()
		return nil, cell.explainFailure(ReadProblem(response))
	}
	return response, nil
}

type releasingBody struct {
	io.ReadCloser
	release func()
}

func (b releasingBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}

// relayCaller reads live video for all viewers of a gateway, whom the hub authorizes and audits itself.
var relayCaller = federation.Caller{Name: "live relay", Role: auth.RoleViewer}

// ReceiveLive calls handle with each frame of a cell's camera, until ctx ends or the stream fails.
func (s *Service) ReceiveLive(ctx context.Context, stream captureapi.LiveStream, handle func(media.Frame)) error {
	target := api.BasePath + "/cameras/" + stream.Camera + federation.LiveFramesSuffix
	if stream.IsSub {
		target += "?stream=sub"
	}
	response, err := s.Forward(ctx, Call{
		Cell: cluster.GetCellPrefix(stream.Camera), Caller: relayCaller, Method: http.MethodGet, Target: target,
	})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return ReadProblem(response)
	}
	return federation.ReadLiveFrames(response.Body, handle)
}

// CheckReachable returns the error that Forward would return at once.
func (s *Service) CheckReachable(name string) error {
	cell := s.getLink(name)
	if cell == nil {
		return NewUnknownCellProblem(name)
	}
	_, _, release, err := cell.joinSession(context.Background())
	if err == nil {
		release()
	}
	return err
}

// GetCellTime returns the earliest time that the named cell's clock can show now.
func (s *Service) GetCellTime(name string) clock.Time {
	cell := s.getLink(name)
	if cell == nil {
		return s.env.Clock.Now()
	}
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	return s.env.Clock.Now().Add(cell.offset.low)
}
