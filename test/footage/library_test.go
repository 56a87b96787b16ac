package footage

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const commonOptions = "-an -threads 2 -pix_fmt yuv420p -movflags faststart -f mp4"

// library encodes clips on demand.
type library struct {
	footage, directory string
	files              map[string]func() string // by file name
}

func newLibrary(t *testing.T) *library {
	l := &library{
		footage: os.Getenv("FAIRCAM_FOOTAGE"), directory: cmp.Or(os.Getenv("FAIRCAM_FOOTAGE_CACHE"), t.TempDir()),
		files: map[string]func() string{},
	}
	if l.footage == "" {
		t.Skip("FAIRCAM_FOOTAGE is not set")
	}
	encodeClip := func(path, filter, options string, inputs ...string) {
		mediatest.RunFFmpeg(t, slices.Concat([]string{"-y"}, inputs, []string{"-filter_complex", filter}, strings.Fields(options),
			[]string{path})...)
	}
	l.addFile(t, "background.png", func(path string) {
		encodeClip(path, "fps=0.5,tmedian=radius=19", "-frames:v 1 -c:v png -f image2", "-i", l.getPath("campus"))
	})
	for _, next := range scenes {
		l.addFile(t, next.name+".mp4", func(path string) {
			// 25 fps get 1 Mbit/s and 5 fps half of that. The group of pictures is one second.
			fps := cmp.Or(next.fps, 25)
			encodeClip(path, fmt.Sprintf("%s,fps=%d", cmp.Or(next.filter, "null"), fps),
				fmt.Sprintf("-c:v libx264 -preset veryfast -b:v %dk -g %d -sc_threshold 0 -bf 0 %s", 375+25*fps, fps, commonOptions),
				"-i", l.getPath(next.base))
		})
	}
	for _, next := range recallScenes {
		l.addFile(t, next.name+".mp4", func(path string) {
			encodeClip(path, next.filter, cmp.Or(next.encoder, constantBitrate)+" "+commonOptions,
				"-i", l.getPath(next.getBase()), "-i", l.getBackground())
		})
	}
	l.addFile(t, "main.mp4", func(path string) {
		encodeClip(path, "scale=1280:720,"+noisy, constantBitrate+" -preset ultrafast -b:v 4000k -maxrate 4000k -bufsize 4000k "+commonOptions,
			"-i", l.getPath("campus"))
	})
	for name, clip := range listCrossings() {
		l.addFile(t, name+".mp4", func(path string) { clip.encodeClip(t, l, path) })
	}
	return l
}

func (l *library) addFile(t *testing.T, name string, writeFile func(path string)) {
	l.files[name] = sync.OnceValue(func() string {
		path := filepath.Join(l.directory, name)
		if _, err := os.Stat(path); err != nil {
			writeFile(path + ".partial")
			require.NoError(t, os.Rename(path+".partial", path))
		}
		return path
	})
}

func (l *library) getBackground() string { return l.files["background.png"]() }

func (l *library) getPath(name string) string {
	path := filepath.Join(l.footage, name+".mp4")
	if _, err := os.Stat(path); err == nil || l.files[name+".mp4"] == nil {
		return path
	}
	return l.files[name+".mp4"]()
}

// readScenes returns the frames of each named clip.
func (l *library) readScenes(t *testing.T, names ...string) map[string][]media.Frame {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	var group errgroup.Group
	group.SetLimit(max(runtime.NumCPU()/4, 1))
	for _, name := range names {
		group.Go(func() error {
			l.getPath(name)
			return nil
		})
	}
	_ = group.Wait()
	frames := map[string][]media.Frame{}
	for _, name := range names {
		frames[name] = mediatest.ReadFrames(t, l.getPath(name))
	}
	return frames
}
