package bench

import (
	"bufio"
	"fmt"
	"html"
	"io"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/lab/checker"
)

// Layout of the plot, in pixels, and the range of its logarithmic axes.
const (
	plotWidth    = 960
	plotLeft     = 60
	plotRight    = plotWidth - 20
	titleHeight  = 40
	laneHeight   = 16
	panelHeight  = 150
	panelSpacing = 30
	axisHeight   = 40
	glyphWidth   = 6

	plotMinMS = 50.0
	plotMaxMS = 50_000.0
)

var seriesColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7"}

// latencyMeasure is one of the three figures that the promises bound.
type latencyMeasure struct {
	title    string
	limit    time.Duration
	getTotal func(*Report) checker.Percentiles
	getPoint func(checker.Point) checker.Percentiles
}

var latencyMeasures = []latencyMeasure{
	{"onset to alert", checker.AlertLatencyLimit,
		func(r *Report) checker.Percentiles { return r.OnsetToAlert },
		func(p checker.Point) checker.Percentiles { return p.OnsetToAlert }},
	{"recording lag", checker.RecordingLagLimit,
		func(r *Report) checker.Percentiles { return r.RecordingLag },
		func(p checker.Point) checker.Percentiles { return p.RecordingLag }},
	{"frame age", checker.FrameAgeLimit,
		func(r *Report) checker.Percentiles { return r.FrameAge },
		func(p checker.Point) checker.Percentiles { return p.FrameAge }},
}

// plot draws the worst healthy camera of each second, for several runs of one scenario. The first
// run supplies the time axis and the faults.
type plot struct {
	*bufio.Writer
	reports []*Report
}

func writePlot(output io.Writer, reports []*Report) error {
	p, first := plot{bufio.NewWriter(output), reports}, reports[0]
	lanes, laneCount := p.assignLanes()
	panelsTop := float64(titleHeight + laneCount*laneHeight)
	bottom := panelsTop + float64(len(latencyMeasures)*(panelHeight+panelSpacing))
	fmt.Fprintf(p,
		`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %.0f" font-family="sans-serif" font-size="11">`+"\n",
		plotWidth, bottom+axisHeight)
	p.drawRectangle(0, 0, plotWidth, bottom+axisHeight, `fill="white"`)
	p.drawText(plotLeft, 22, `font-size="14" font-weight="bold"`,
		fmt.Sprintf("%s, %d cameras: worst healthy camera of each second", first.Scenario, first.CameraCount))
	for index, report := range reports {
		x := float64(plotRight - 70*(len(reports)-index))
		p.drawRectangle(x, 17, 20, 3, fmt.Sprintf(`fill="%s"`, seriesColors[index%len(seriesColors)]))
		p.drawText(x+25, 22, "", report.Scheduler)
	}
	for index, fault := range first.Faults {
		x, y := p.scaleX(fault.StartSeconds), float64(titleHeight+lanes[index]*laneHeight)
		p.drawRectangle(x, y, max(1, p.scaleX(fault.EndSeconds)-x), laneHeight-2, `fill="#f3dfa2"`)
		if len(first.Faults) <= maxSummaryFaultCount {
			p.drawText(x+3, y+11, "", fault.Name)
		}
	}
	for index, measure := range latencyMeasures {
		p.drawPanel(measure, panelsTop+panelSpacing+float64(index*(panelHeight+panelSpacing)))
	}
	tickSeconds := max(5, 10*math.Round(first.Seconds/100))
	for second := 0.0; second <= first.Seconds; second += tickSeconds {
		p.drawText(p.scaleX(second), bottom+16, `text-anchor="middle"`, fmt.Sprintf("%.0f s", second))
	}
	fmt.Fprintln(p, "</svg>")
	return p.Flush()
}

// assignLanes gives each fault the first lane in which its bar and label overlap no other.
func (p plot) assignLanes() (lanes []int, laneCount int) {
	var laneEnds []float64
	faults := p.reports[0].Faults
	for _, fault := range faults {
		start, end := p.scaleX(fault.StartSeconds), p.scaleX(fault.EndSeconds)
		if len(faults) <= maxSummaryFaultCount {
			end = max(end, start+float64(glyphWidth*(len(fault.Name)+1)))
		}
		lane := slices.IndexFunc(laneEnds, func(laneEnd float64) bool { return laneEnd <= start })
		if lane < 0 {
			lane, laneEnds = len(laneEnds), append(laneEnds, 0)
		}
		lanes, laneEnds[lane] = append(lanes, lane), end
	}
	return lanes, len(laneEnds)
}

func (p plot) drawPanel(measure latencyMeasure, top float64) {
	scaleY := func(valueMS float64) float64 {
		return top + panelHeight*(1-math.Log(min(max(valueMS, plotMinMS), plotMaxMS)/plotMinMS)/math.Log(plotMaxMS/plotMinMS))
	}
	p.drawText(plotLeft, top-6, `font-weight="bold"`, fmt.Sprintf("%s (dashed: the promise of %.0f s)", measure.title,
		measure.limit.Seconds()))
	for _, fault := range p.reports[0].Faults {
		x := p.scaleX(fault.StartSeconds)
		p.drawRectangle(x, top, p.scaleX(fault.EndSeconds)-x, panelHeight, `fill="#e6b422" fill-opacity="0.08"`)
	}
	for _, seconds := range []float64{0.1, 0.3, 1, 3, 10, 30} {
		p.drawRectangle(plotLeft, scaleY(seconds*1000), plotRight-plotLeft, 0.5, `fill="#ccc"`)
		p.drawText(plotLeft-6, scaleY(seconds*1000)+4, `text-anchor="end"`, fmt.Sprintf("%g s", seconds))
	}
	p.drawRectangle(plotLeft, top, plotRight-plotLeft, panelHeight, `fill="none" stroke="#888"`)
	fmt.Fprintf(p, `<path d="M%d %.1fH%d" stroke="black" stroke-dasharray="6 4"/>`+"\n", plotLeft,
		scaleY(float64(measure.limit.Milliseconds())), plotRight)
	for index, report := range p.reports {
		fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="1.6" points="`, seriesColors[index%len(seriesColors)])
		for _, point := range report.Series {
			if value := measure.getPoint(point); value.Count > 0 {
				fmt.Fprintf(p, "%.1f,%.1f ", p.scaleX(float64(point.Second)+0.5), scaleY(value.Max))
			}
		}
		fmt.Fprintln(p, `"/>`)
	}
}

func (p plot) scaleX(seconds float64) float64 {
	return plotLeft + (plotRight-plotLeft)*min(max(seconds/p.reports[0].Seconds, 0), 1)
}

func (p plot) drawRectangle(x, y, width, height float64, attributes string) {
	fmt.Fprintf(p, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" %s/>`+"\n", x, y, width, height, attributes)
}

func (p plot) drawText(x, y float64, attributes, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}
