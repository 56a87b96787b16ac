package blindness

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// A run of noise ends at a change more than maxNoiseInterval after the last noisy picture. At a low bitrate only
	// keyframes have noise.
	maxNoiseInterval = 10 * time.Second
	// A camera's first run is sustained after minFirstNoiseDuration and minNoisyCount pictures. One that has been live
	// without noise needs minNoiseDuration, since an encoder that skips still blocks also has noise for a while after each train.
	minFirstNoiseDuration = 8 * time.Second
	minNoisyCount         = 3
	minNoiseDuration      = 2 * time.Minute
	// A picture is noisy if 1/noisyTileDivisor of its tiles are.
	noisyTileDivisor = 8
)

// noiseHistory is the current run of noisy pictures. The zero value is ready to use.
type noiseHistory struct {
	run          clock.Interval
	noisyCount   int
	hasBeenClean bool
}

// addChange takes each picture that shows something new.
func (h *noiseHistory) addChange(captureTime clock.Time, isNoisy bool) {
	if h.run.End == 0 || captureTime.Sub(h.run.End).Abs() > maxNoiseInterval {
		*h = noiseHistory{run: clock.Interval{Start: captureTime, End: captureTime}, hasBeenClean: h.run.End != 0}
	}
	if isNoisy {
		h.run.End, h.noisyCount = captureTime, h.noisyCount+1
	}
}

func (h *noiseHistory) isSustained() bool {
	duration := h.run.End.Sub(h.run.Start)
	return duration >= minNoiseDuration || duration >= minFirstNoiseDuration && h.noisyCount >= minNoisyCount && !h.hasBeenClean
}

// compareTiles examines the tiles between the text margins. The noise of a sensor or an encoder changes cells, but not the
// mean of their tile, as a change of the scene or its lighting does.
func compareTiles(cells *detector.Cells, rendition []uint8) (isNoisy, hasCoherentChange bool) {
	size, tileCount, noisyCount := cells.Size, 0, 0
	margin := size.Y / textMarginDivisor
	for top := margin; top+tileSize <= size.Y-margin; top += tileSize {
		for left := 0; left+tileSize <= size.X; left += tileSize {
			var mean, peak float32
			for offset := range tileSize * tileSize {
				index := (top+offset/tileSize)*size.X + left + offset%tileSize
				difference := cells.Means[index] - float32(rendition[index])
				mean, peak = mean+difference/(tileSize*tileSize), max(peak, difference, -difference)
			}
			tileCount++
			if max(mean, -mean) > maxEqualDifference {
				hasCoherentChange = true
			} else if peak > maxEqualDifference && peak <= maxRenditionDifference {
				noisyCount++
			}
		}
	}
	return noisyCount > 0 && noisyTileDivisor*noisyCount >= tileCount, hasCoherentChange
}

// hasFaintNoise reports whether three quarters of the cells have changed by more than one level of one pixel, and none by more than
// maxEqualDifference. A sensor's noise reaches every cell evenly. An encoder that refines a frozen picture skips cells, or changes some far more.
func hasFaintNoise(means, previousMeans []float32) bool {
	const minDifference = 1.5 / (detector.CellSize * detector.CellSize)
	if len(means) != len(previousMeans) {
		return false
	}
	changedCount := 0
	for index, mean := range means {
		if difference := max(mean-previousMeans[index], previousMeans[index]-mean); difference > maxEqualDifference {
			return false
		} else if difference > minDifference {
			changedCount++
		}
	}
	return 4*changedCount >= 3*len(means)
}
