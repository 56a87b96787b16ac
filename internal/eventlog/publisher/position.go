package publisher

import (
	"path/filepath"
	"strconv"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	positionSaveInterval = 10 * time.Second
	// maxPositionLead keeps a clock that was once years ahead from determining every later position.
	maxPositionLead = 24 * time.Hour
)

func getPositionPath(env eventlog.Environment) string {
	return filepath.Join(env.DataDir, outboxDirectoryName, "position")
}

// loadStartPosition returns the time, or a position above those of the previous process if the clock has stepped back.
// A consumer's cursor would otherwise be past the new events.
func loadStartPosition(env eventlog.Environment) clock.Time {
	text, _ := vfs.ReadFile(vfs.OS{}, getPositionPath(env)) // Without a valid file, the position is zero.
	saved, _ := strconv.ParseInt(string(text), 10, 64)
	now := env.Clock.Now()
	if lead := clock.Time(saved).Sub(now); lead > 0 && lead < maxPositionLead {
		return clock.Time(saved).Add(2 * positionSaveInterval)
	}
	return now
}

func (p *Publisher) runPositionSaver() {
	for isRunning := true; isRunning; isRunning = concurrency.Sleep(p.ctx, positionSaveInterval) {
		text := strconv.AppendInt(nil, int64(p.GetPosition()), 10)
		_ = vfs.ReplaceFile(vfs.OS{}, getPositionPath(p.env), text) // The next interval repeats it.
	}
}
