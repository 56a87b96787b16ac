package videolog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node/videoenv"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
	"github.com/faircam/faircam/internal/videolog/transport"
)

const (
	cachedEpochCount = 1 << 17

	// requiredAnswerTimeout is the wait for a node without which a result is incomplete,
	// usefulAnswerTimeout for one that makes it more precise, and optionalAnswerTimeout for one that
	// rarely adds anything.
	requiredAnswerTimeout = 5 * time.Second
	usefulAnswerTimeout   = 500 * time.Millisecond
	optionalAnswerTimeout = 100 * time.Millisecond
	// A node that was already silent before a query gets at least this fraction of its timeout.
	silentTimeoutDivisor = 20
	// minRequiredAnswerTimeout lets a connection resume after a partition that has healed.
	minRequiredAnswerTimeout = rpc.MaxRetransmissionInterval + usefulAnswerTimeout

	fetchTimeout = 2 * time.Second
)

// Reader reads acknowledged segments on any node. It is safe for concurrent use.
type Reader struct {
	control         Control
	cipher          *segment.Cipher
	client          *transport.Client
	hedgeBudget     *rate.Limiter
	broadcastBudget *rate.Limiter
	backgroundSlots chan struct{}
	logger          *slog.Logger
	logLimit        rate.Sometimes
	// AcceptsUndeclaredPlaintext trusts the unencrypted segments of epochs that the first release wrote. It is set
	// before the first read.
	AcceptsUndeclaredPlaintext bool
	// GetSettings supplies the expiry time, which only some roles' views have. It is set before the first read.
	GetSettings func() cluster.Settings

	// listsForImports shortens the wait for members without which every segment has had a copy on one that has answered. A
	// capture node knows no expiry time, so it would wait for them whenever old video is missing. An import is repeated
	// if its own interval is unavailable.
	listsForImports bool

	ctx             context.Context // ends at Close
	cancel          context.CancelFunc
	refreshFailedAt atomic.Pointer[time.Time]

	mutex  sync.Mutex
	epochs *simplelru.LRU[epochKey, epochState]
}

type epochKey struct {
	camera string
	number uint32
}

// epochState is what earlier reads have learned about an epoch.
type epochState struct {
	watermark protocol.Watermark
	// announced is the prefix that segment events have named. It has no Start, so listings cannot use it.
	announced protocol.Watermark
	source    string // the node that served the last segment
	// holders had video of the interval of the last listing that asked every member.
	holders []string
}

// NewReader returns a reader, which the caller closes.
func NewReader(env videoenv.Environment, control Control) *Reader {
	epochs, _ := simplelru.NewLRU[epochKey, epochState](cachedEpochCount, nil) // fails only for a size below 1
	ctx, cancel := context.WithCancel(context.Background())
	return &Reader{
		ctx: ctx, cancel: cancel, GetSettings: func() cluster.Settings { return cluster.Settings{} },
		control: control, cipher: env.Cipher, client: transport.NewClient(env.Client, control),
		hedgeBudget: rate.NewLimiter(readHedgesPerSecond, readHedgeBurst), epochs: epochs, logger: env.Logger,
		broadcastBudget: rate.NewLimiter(broadcastRate, broadcastBurst),
		backgroundSlots: make(chan struct{}, maxBackgroundReads),
		logLimit:        rate.Sometimes{Interval: requiredAnswerTimeout},
	}
}

// Close closes the reader's connections.
func (r *Reader) Close() {
	r.cancel()
	r.client.Close()
}

// mergeEpochState adds what update knows to the cache and returns the result.
func (r *Reader) mergeEpochState(key epochKey, update epochState) epochState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state, _ := r.epochs.Get(key)
	state.watermark, state.announced = state.watermark.Merge(update.watermark), state.announced.Merge(update.announced)
	if update.source != "" {
		state.source = update.source
	}
	if len(update.holders) > 0 {
		state.holders = update.holders
	}
	r.epochs.Add(key, state)
	return state
}

func (r *Reader) getEpochState(key epochKey) epochState { return r.mergeEpochState(key, epochState{}) }

// getCamera reads a camera from the view, or from control when the view lacks it or the given epoch.
func (r *Reader) getCamera(ctx context.Context, id string, epoch uint32) (cluster.Camera, error) {
	camera, isInView := r.control.GetCamera(id)
	if isInView && camera.LastEpoch >= epoch {
		return camera, nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	camera, err := r.control.FetchCamera(ctx, id)
	switch {
	case errors.Is(err, controlclient.ErrNotFound) && !isInView: // otherwise control may have lost its state
		return camera, fmt.Errorf("camera %q: %w", id, ErrNotFound)
	case err != nil:
		return camera, fmt.Errorf("%w: fetch camera %q: %s", ErrUnavailable, id, err.Error())
	}
	return camera, nil
}

func (r *Reader) logRefusal(camera, refusal string) {
	if refusal != "" {
		r.logLimit.Do(func() { r.logger.Warn("a read of video failed on one node", "camera", camera, "error", refusal) })
	}
}
