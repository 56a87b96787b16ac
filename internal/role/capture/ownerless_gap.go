package capture

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
)

const runTimeSaveInterval = time.Second

// runTimeFile holds the latest cluster time at which a process of this node ran. Control cannot know that if it stopped
// too.
type runTimeFile struct {
	fileSystem vfs.FS
	path       string
	// previousEnd is the time that an earlier process saved, or zero.
	previousEnd clock.Time
	isWritten   bool // by this process
}

func openRunTimeFile(fileSystem vfs.FS, path string) runTimeFile {
	text, _ := vfs.ReadFile(fileSystem, path) // Without a valid file, the time is zero.
	saved, _ := strconv.ParseInt(string(text), 10, 64)
	return runTimeFile{fileSystem: fileSystem, path: path, previousEnd: clock.Time(saved)}
}

// saveRunTime updates the runTimeFile until ctx ends.
func (s *services) saveRunTime(ctx context.Context) {
	for tick.Sleep(ctx, runTimeSaveInterval) {
		if s.env.Clock.IsSynchronized() {
			_ = s.runTime.saveTime(s.env.Clock.Now()) // The next interval repeats it.
		}
	}
}

// saveTime replaces the file once, and then overwrites it, which needs no new inode. The text has a fixed size within one sector.
func (f *runTimeFile) saveTime(now clock.Time) (err error) {
	defer func() { f.isWritten = err == nil }()
	text := fmt.Appendf(nil, "%019d", int64(now))
	if !f.isWritten {
		return vfs.ReplaceFile(f.fileSystem, f.path, text)
	}
	file, err := f.fileSystem.Open(f.path, vfs.Write)
	if err != nil {
		return err
	}
	return errors.Join(file.WriteBuffers(0, text), file.Sync(), file.Close())
}

// findOwnerlessStart returns when the camera's last writer stopped running, or zero if it still runs or that is unknown.
func (o *gapObserver) findOwnerlessStart() clock.Time {
	latest, _ := o.assignment.getCamera().GetLatestEpoch()
	if latest.Owner != o.env.Config.Name {
		writer, _ := o.control.GetNode(latest.Owner)
		return writer.DownSince
	}
	if latest.OpenedAt < o.env.Clock.GetStartTime() {
		return o.runTime.previousEnd
	}
	return 0
}

// publishOwnerlessGap ends any earlier cause at start, if no node received the camera from then until this pipeline
// started. The camera may have returned meanwhile. An ordinary failover is too short to count.
func (o *gapObserver) publishOwnerlessGap(start, logEnd clock.Time) {
	if start != 0 && o.assignment.startedAt.Sub(max(start, logEnd)) > handoverTimeout {
		o.publisher.Publish(newGapEvent(o.assignment.id, max(start, logEnd), cluster.Gap{
			Cause: cluster.CauseCaptureFailover, Message: "no capture node was running for the camera", End: o.assignment.startedAt,
		}))
	}
}
