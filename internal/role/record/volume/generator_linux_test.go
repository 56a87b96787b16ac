package volume

import (
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	secondsPerDay    = 86_400
	secondsPerVolume = maxVolumeSize / (referenceFeedCount * referenceSegmentBytes)
	// Each feed has a new epoch every day, and a hole every hour.
	secondsPerHole = 3600
	sizeClassCount = 16
)

// generator writes the volumes of a full record node. Bodies are unwritten ranges of sparse files,
// with the checksums of zeros, except those that buildSegment supplies.
type generator struct {
	directory string
	start     clock.Time
	// holeGap makes each hole a gap of this duration. With zero, it is a segment hedged to another node.
	holeGap time.Duration
	// buildSegment, if set, may replace a segment. It returns a nil Body to keep the sparse one.
	buildSegment func(feed, second int, header segment.Header) segment.Segment
	checksums    map[uint32]uint32 // by size
}

func getGeneratedSize(feed, sizeClass int) uint32 {
	return uint32(getFeedSegmentBytes(feed) + (sizeClass-sizeClassCount/2)*4999)
}

func newGenerator(directory string, start clock.Time) *generator {
	g := &generator{directory: directory, start: start, checksums: map[uint32]uint32{}}
	for index := range 2 * sizeClassCount {
		size := getGeneratedSize(index%2, index/2)
		g.checksums[size] = segment.ComputeChecksum(make([]byte, size))
	}
	return g
}

// getBoundary returns the start of a feed's segment, with up to 40 ms of jitter.
func getBoundary(start clock.Time, feed, second int) clock.Time {
	return start.Add(time.Duration(second)*time.Second +
		time.Duration(uint64(second*referenceFeedCount+feed)*0x9e3779b97f4a7c15%40e6))
}

func isHole(feed, second int) bool { return (second+23*feed)%secondsPerHole == secondsPerHole/2 }

func (g *generator) makeEntry(camera string, feed, second int, offset int64) entry {
	size, sequence := getGeneratedSize(feed, rand.IntN(sizeClassCount)), uint64(second%secondsPerDay+1)
	header := segment.Header{
		Camera: camera, Epoch: uint32(second/secondsPerDay + 1), Sequence: sequence, Watermark: sequence - 1, Encrypted: true,
		Start: getBoundary(g.start, feed, second), End: getBoundary(g.start, feed, second+1),
		Size: size - segment.CipherOverhead, CRC32C: rand.Uint32(),
	}
	if isHole(feed, second) {
		header.End = header.End.Add(-g.holeGap)
	}
	header.FirstKeyframe = header.Start.Add(rand.N(header.End.Sub(header.Start)))
	return entry{header, location{offset, size, g.checksums[size]}}
}

// writeVolumes creates the directory and fills it with -index.days of volumes.
func (g *generator) writeVolumes() error {
	if err := os.Mkdir(g.directory, 0o700); err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for second, end := 0, *indexDays*secondsPerDay; second < end; second += secondsPerVolume {
		workers.Go(func() error { return g.writeVolume(second, min(second+secondsPerVolume, end)) })
	}
	return workers.Wait()
}

// writeVolume makes a sparse volume, and its index file with the store's own indexer.
func (g *generator) writeVolume(firstSecond, endSecond int) error {
	s := &Store{options: Options{FS: vfs.OS{}}, streams: map[streamKey]*stream{}}
	s.blockCache = newBlockCache(0)
	v := &volume{disk: newDisk(s, g.directory), id: uint64(firstSecond+1) << 32, state: volumeClosed}
	file, err := os.Create(v.getPath(volumeSuffix))
	if err != nil {
		return err
	}
	cameras := make([]string, referenceFeedCount)
	for feed := range cameras {
		cameras[feed] = getFeedName(feed)
	}
	for second := firstSecond; second < endSecond; second++ {
		for feed, camera := range cameras {
			if isHole(feed, second) && g.holeGap == 0 {
				continue
			}
			generated := g.makeEntry(camera, feed, second, v.size)
			if g.buildSegment != nil {
				err = errors.Join(err, replaceSegment(file, &generated, g.buildSegment(feed, second, generated.header)))
			}
			v.size += int64(generated.size)
			s.addEntries(v, []entry{generated})
		}
	}
	v.size = vfs.RoundUp(v.size)
	return errors.Join(err, file.Sync(), file.Close(), v.disk.indexVolume(v))
}

func replaceSegment(file *os.File, generated *entry, replacement segment.Segment) error {
	if replacement.Body == nil {
		return nil
	}
	defer replacement.Body.Release()
	body := replacement.Body.Bytes
	*generated = entry{replacement.Header, location{generated.offset, uint32(len(body)), segment.ComputeChecksum(body)}}
	_, err := file.WriteAt(body, generated.offset)
	return err
}
