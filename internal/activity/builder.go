package activity

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// maxSampleGap is the capture time between two samples above which the video between them counts as not examined. It allows
// for one skipped guaranteed sample.
const maxSampleGap = 2500 * time.Millisecond

// sampleRun is a series of samples without a gap above maxSampleGap.
type sampleRun struct {
	start, last clock.Time
	isActive    bool // it has had a sample since the last TakeChunks
}

// Builder collects the index of one camera. It is safe for concurrent use. A nil Builder discards everything.
type Builder struct {
	camera string

	mutex           sync.Mutex
	cipher          *Cipher
	seconds         map[int64]*second // by Unix time
	pictures, model sampleRun
	watched         Grid
	thumbnails      []Chunk
	thumbnailSlot   int64
	isClosed        bool
}

// NewBuilder returns a builder whose caller takes the chunks. Writer.OpenBuilder returns one that is stored.
func NewBuilder(dataKey []byte, camera string) *Builder {
	return &Builder{camera: camera, cipher: NewCipher(dataKey, camera), seconds: map[int64]*second{}}
}

func getUnixSecond(captureTime clock.Time) int64 { return int64(captureTime) / int64(time.Second) }

func (b *Builder) getSecond(unixSecond int64) *second {
	if b.seconds[unixSecond] == nil {
		b.seconds[unixSecond] = &second{}
	}
	return b.seconds[unixSecond]
}

// extendRun sets flag in the seconds that the run now covers wholly. It returns the time of the previous sample, which is
// captureTime if a run starts.
func (b *Builder) extendRun(run *sampleRun, captureTime clock.Time, flag byte) (previous clock.Time) {
	if gap := captureTime.Sub(run.last); gap < 0 || gap > maxSampleGap {
		run.start, run.last = captureTime, captureTime
	}
	previous, run.last, run.isActive = run.last, captureTime, true
	for unixSecond := max(getUnixSecond(previous), getUnixSecond(run.start-1)+1); unixSecond < getUnixSecond(captureTime); unixSecond++ {
		b.getSecond(unixSecond).flags |= flag
	}
	return previous
}

// AddChanges takes the cells in which a picture differs from the previous one. They changed at some time between the two.
func (b *Builder) AddChanges(captureTime clock.Time, changes Grid) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for unixSecond := getUnixSecond(b.extendRun(&b.pictures, captureTime, flagExamined)); unixSecond <= getUnixSecond(captureTime); unixSecond++ {
		b.getSecond(unixSecond).changes.addCells(&changes)
	}
}

// AddEntry marks the cells of an alert's object as changed in its second. The alert can follow the last change, as when it
// needs a second picture of someone who has stopped.
func (b *Builder) AddEntry(captureTime clock.Time, object Grid) {
	if b != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.getSecond(getUnixSecond(captureTime)).changes.addCells(&object)
	}
}

// Interrupt says that the next picture is not compared with the previous one.
func (b *Builder) Interrupt() {
	if b != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.pictures = sampleRun{}
	}
}

// AddPeople takes a model's result for a picture. The model reports everyone who stands in the cells watched.
func (b *Builder) AddPeople(captureTime clock.Time, people, watched Grid) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.watched != watched { // A block has one such grid, which does not describe the earlier seconds.
		b.watched, b.model = watched, sampleRun{}
		for _, earlier := range b.seconds {
			earlier.flags &^= flagClassified
		}
	}
	last := getUnixSecond(captureTime)
	for unixSecond := min(getUnixSecond(b.extendRun(&b.model, captureTime, flagClassified))+1, last); unixSecond <= last; unixSecond++ {
		b.getSecond(unixSecond).people.addCells(&people)
	}
}

// AddThumbnail calls encodeJPEG for the first picture of each ThumbnailInterval.
func (b *Builder) AddThumbnail(captureTime clock.Time, encodeJPEG func() []byte) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	slot, previousSlot := int64(captureTime)/int64(ThumbnailInterval), b.thumbnailSlot
	b.thumbnailSlot = slot
	b.mutex.Unlock()
	if slot == previousSlot {
		return
	}
	image := encodeJPEG()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.thumbnails = append(b.thumbnails, Chunk{
		MakeKey(b.camera, KindThumbnail, captureTime),
		b.cipher.encodeBlock(KindThumbnail, clock.Interval{Start: captureTime, End: captureTime + 1}, image),
	})
}

// Close lets the next TakeChunks return the unfinished seconds too.
func (b *Builder) Close() {
	if b != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.isClosed = true
	}
}

// isUnfinished reports whether the next sample of a run can add to unixSecond.
func (b *Builder) isUnfinished(unixSecond int64) bool {
	return !b.isClosed && slices.ContainsFunc([]sampleRun{b.pictures, b.model}, func(run sampleRun) bool {
		return run.isActive && unixSecond >= getUnixSecond(run.last) && unixSecond <= getUnixSecond(run.last.Add(maxSampleGap))
	})
}

// TakeChunks removes and returns the thumbnails and the finished seconds.
func (b *Builder) TakeChunks() (chunks []Chunk, isClosed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	chunks, b.thumbnails = b.thumbnails, nil
	finished := slices.DeleteFunc(slices.Sorted(maps.Keys(b.seconds)), b.isUnfinished)
	for len(finished) > 0 {
		count, body := 0, b.watched.appendTo(nil)
		for count == 0 || count < len(finished) && finished[count] == finished[0]+int64(count) && finished[count]%int64(secondsPerDay) != 0 {
			body = b.seconds[finished[count]].appendTo(body)
			delete(b.seconds, finished[count])
			count++
		}
		start := clock.Time(finished[0] * int64(time.Second))
		interval := clock.Interval{Start: start, End: start.Add(time.Duration(count) * time.Second)}
		chunks = append(chunks, Chunk{MakeKey(b.camera, KindSeconds, start), b.cipher.encodeBlock(KindSeconds, interval, body)})
		finished = finished[count:]
	}
	for _, run := range []*sampleRun{&b.pictures, &b.model} {
		if !run.isActive { // Its last second has been taken, so a later block must not claim to have all of it.
			*run = sampleRun{}
		}
		run.isActive = false
	}
	return chunks, b.isClosed
}
