package motion

import (
	"image"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const weatherIndex, weatherEntryIndex = 5, 40

func requireOnlyWalker(t *testing.T, changePicture func(picture detector.Picture, index int)) {
	entries := listPictureEntries(cluster.DetectionOptions{}, weatherEntryIndex+6, func(index int) detector.Picture {
		picture := mediatest.Scene{Objects: []image.Rectangle{getWalker(index, weatherEntryIndex, 300, personSize)}}.Render(nil)
		changePicture(picture, index)
		return picture
	})
	require.Len(t, entries, 1)
	requireEntry(t, entries[0], weatherEntryIndex, 312)
}

func TestOnlyWalkerAlertsInRain(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	requireOnlyWalker(t, func(picture detector.Picture, index int) {
		for range 40 * min(index/weatherIndex, 1) {
			x, y, length, gain := random.IntN(630), random.IntN(310), 20+random.IntN(30), 30+random.IntN(50)
			for offset := range 2 * length {
				level := &picture.Data[(y+offset/2)*640+x+5*offset/2/length+offset%2]
				*level = byte(min(int(*level)+gain, 235))
			}
		}
	})
}

func TestOnlyWalkerAlertsAcrossSwitchesToInfraredAndBack(t *testing.T) {
	requireOnlyWalker(t, func(picture detector.Picture, index int) {
		planes := picture.GetPlanes()
		if index >= weatherIndex && index < 4*weatherIndex { // A sign reflects infrared light.
			for offset := range 40 * 30 {
				planes[0].Data[(250+offset/40)*640+100+offset%40] = 230
			}
			return
		}
		for offset := range planes[1].Data {
			planes[1].Data[offset] = 120
		}
	})
}
