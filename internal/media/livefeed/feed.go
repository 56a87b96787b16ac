// Package livefeed passes one live stream to any number of viewers. A viewer starts at once, from the
// latest keyframe, and a slow one skips to a later keyframe, so no viewer delays the source or another viewer.
package livefeed

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
)

const (
	// MaxSilence is how long a stream can send no frame and still be live.
	MaxSilence = 4 * time.Second
	// A feed retains at most maxGOPSize bytes after a keyframe, and all feeds of a process maxTotalGOPSize.
	// Past either, a new viewer gets the retained frames and then waits for the next keyframe.
	maxGOPSize      = 4 << 20
	maxTotalGOPSize = 64 << 20
)

var totalGOPSize atomic.Int64

// Frame is a media.Frame that holds one reference to its data.
type Frame struct{ media.Frame }

// Release ends the use of the frame's data.
func (f Frame) Release() { f.Buffer.Release() }

func (f Frame) retain() Frame { return Frame{f.RetainData()} }

// Feed is one stream. It is safe for concurrent use, and the zero value is ready.
type Feed struct {
	// MinRetainedGOP is the shortest GOP of which a feed without viewers retains more than the keyframe.
	MinRetainedGOP time.Duration

	viewerCount atomic.Int32

	mutex   sync.Mutex
	viewers map[*Viewer]struct{}
	// gop is the latest keyframe and the frames after it. isGOPComplete says that it ends with the latest frame.
	gop           []Frame
	gopSize       int64
	isGOPComplete bool
	isGOPLong     bool
	offeredAt     time.Time
}

// HasViewers reports whether the source should deliver each frame without delay.
func (f *Feed) HasViewers() bool { return f.viewerCount.Load() > 0 }

// Offer passes on the next frame in decode order, and never blocks. It retains or copies frame.Data if that is needed.
func (f *Feed) Offer(frame media.Frame) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.offeredAt = time.Now()
	size := int64(len(frame.Data))
	if frame.Keyframe {
		f.isGOPLong = len(f.gop) == 0 || frame.Time.Sub(f.gop[0].Time) >= f.MinRetainedGOP
		f.releaseGOP()
		f.isGOPComplete, size = true, 0
	} else if f.isGOPComplete {
		f.isGOPComplete = (f.isGOPLong || len(f.viewers) > 0) && f.gopSize+size <= maxGOPSize &&
			totalGOPSize.Load()+size <= maxTotalGOPSize
	}
	if !f.isGOPComplete && len(f.viewers) == 0 {
		return
	}
	shared := Frame{frame.RetainData()}
	defer shared.Release()
	if f.isGOPComplete {
		f.gop, f.gopSize = append(f.gop, shared.retain()), f.gopSize+size
		totalGOPSize.Add(size)
	}
	for viewer := range f.viewers {
		viewer.pushFrame(shared, f.offeredAt)
	}
}

// GetParameters returns the parameters of the latest keyframe, or nil.
func (f *Feed) GetParameters() *media.Parameters {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.gop) == 0 {
		return nil
	}
	return f.gop[0].Parameters
}

// ObserveOmission says that the source has a frame that it cannot offer, so that it is not silent.
func (f *Feed) ObserveOmission() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.offeredAt = time.Now()
}

// MarkGap says that frames are missing before the next one, so that each viewer restarts at a keyframe.
func (f *Feed) MarkGap() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isGOPComplete = false
	for viewer := range f.viewers {
		viewer.filter = mp4mux.StartFilter{}
	}
}

// Reset releases the retained frames. The source calls it when it ends.
func (f *Feed) Reset() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.releaseGOP()
}

func (f *Feed) releaseGOP() {
	for _, frame := range f.gop {
		frame.Release()
	}
	clear(f.gop)
	totalGOPSize.Add(-f.gopSize)
	f.gop, f.gopSize, f.isGOPComplete = f.gop[:0], 0, false
}

// OpenViewer returns a viewer, which the caller closes. Each new frame sends to wakeup, without blocking.
func (f *Feed) OpenViewer(wakeup chan<- struct{}) *Viewer {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	viewer, now := &Viewer{feed: f, wakeup: wakeup}, time.Now()
	if now.Sub(f.offeredAt) < MaxSilence {
		for _, frame := range f.gop {
			viewer.pushFrame(frame, now)
		}
	}
	if !f.isGOPComplete {
		viewer.filter = mp4mux.StartFilter{}
	}
	if f.viewers == nil {
		f.viewers = map[*Viewer]struct{}{}
	}
	f.viewers[viewer] = struct{}{}
	f.viewerCount.Store(int32(len(f.viewers)))
	return viewer
}
