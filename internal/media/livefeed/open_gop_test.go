package livefeed

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestViewerThatMissesFramesOfOpenGOPsGetsOnlyCorrectPictures(t *testing.T) {
	clip := mediatest.EncodeClip(t, "testsrc2=duration=10:size=128x72", mediatest.H265OpenGOP)
	expected, _ := mediatest.DecodeFile(t, clip)
	frames := mediatest.ReadFrames(t, clip)
	for _, resumeIndex := range []int{40, 90, 160, 190} {
		feed := &Feed{}
		viewer := feed.OpenViewer(nil)
		var output bytes.Buffer
		writer, writtenCount := mp4mux.NewMP4Writer(&output), 0
		for index, frame := range frames {
			if index >= 10 && index < resumeIndex {
				feed.MarkGap()
				continue
			}
			feed.Offer(frame)
			if received, found := viewer.PopFrame(); found {
				require.NoError(t, writer.WriteFrame(received.Frame))
				received.Release()
				writtenCount++
			}
		}
		viewer.Close()
		feed.Reset()
		require.NoError(t, writer.Close())
		actual, _ := mediatest.DecodeBytes(t, output.Bytes())
		require.Len(t, actual, writtenCount)
		require.Subset(t, expected, actual)
		require.IsIncreasing(t, mapToIndexes(expected, actual))
	}
}

func mapToIndexes(all, selected []string) (indexes []int) {
	for _, checksum := range selected {
		indexes = append(indexes, slices.Index(all, checksum))
	}
	return indexes
}
