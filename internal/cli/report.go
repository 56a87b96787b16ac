package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/api/cameracsv"
	"github.com/faircam/faircam/internal/cluster"
)

// ReportCommand is `faircam report`.
type ReportCommand struct {
	Availability  availabilityCommand  `cmd:"" help:"Show the recorded time and the gaps by cause. They are kept for 400 days."`
	ResponseTimes responseTimesCommand `cmd:"" help:"Show how soon operators have acted on alerts."`
	FalseAlarms   falseAlarmsCommand   `cmd:"" help:"List the cameras with the most alerts that were resolved as false."`
	Options       `embed:""`
}

// ReportRange selects what a report covers.
type ReportRange struct {
	Month string `placeholder:"YYYY-MM" help:"A calendar month in this computer's time zone. Default: this month."`
	Start Time   `placeholder:"TIME" help:"Instead of --month: RFC 3339, a local '2027-01-08 09:30', or 10m for ten minutes ago."`
	End   Time   `placeholder:"TIME" help:"Exclusive end for --start. Default: now."`
	Site  string `help:"Only this site."`
}

func (r ReportRange) buildQuery() (url.Values, error) {
	start, end := r.Start.value, r.End.value
	if hasRange := !start.IsZero() || !end.IsZero(); hasRange && r.Month != "" {
		return nil, errors.New("--month excludes --start and --end: omit one or the other")
	} else if !hasRange {
		var err error
		if start, err = time.ParseInLocation("2006-01", cmp.Or(r.Month, time.Now().Format("2006-01")), time.Local); err != nil {
			return nil, fmt.Errorf("--month is %q: use a year and a month, such as 2027-01", r.Month)
		}
		end = start.AddDate(0, 1, 0)
	}
	query := apiclient.BuildRangeQuery(start, end)
	setParameters(query, map[string]string{"site": r.Site})
	return query, nil
}

type availabilityCommand struct {
	ReportRange
	PartialFlag `embed:""`
	By          string `enum:"site,camera" default:"site" help:"One row for each site or camera."`
	CSV         bool   `name:"csv" help:"Print CSV, with the seconds of each cause in a column."`
}

func (c *availabilityCommand) Run(ctx context.Context, s *Session) error {
	query, err := c.buildQuery()
	if err != nil {
		return err
	}
	rows, err := listAcrossCells[api.Availability](ctx, s, c.PartialFlag, "/reports/availability", query)
	if err != nil {
		return err
	}
	header, skippedCount := "CAMERA SITE AVAILABILITY RECORDED GAPS", 0
	if c.By == "site" {
		rows, header, skippedCount = sumBySite(rows), strings.TrimPrefix(header, "CAMERA "), 1
	}
	if c.CSV {
		return writeAvailabilityCSV(rows, skippedCount)
	}
	return printList(s, rows, header, func(row api.Availability) []any {
		var gaps []string
		for _, cause := range slices.Sorted(maps.Keys(row.GapSeconds)) {
			gaps = append(gaps, cause+" "+formatSeconds(row.GapSeconds[cause]))
		}
		return []any{row.Camera, row.Site, formatAvailability(row, "%"), formatSeconds(row.RecordedSeconds), strings.Join(gaps, ", ")}[skippedCount:]
	})
}

func sumBySite(rows []api.Availability) []api.Availability {
	sums := map[string]api.Availability{}
	for _, row := range rows {
		sum, exists := sums[row.Site]
		if !exists {
			sum = api.Availability{Site: row.Site, GapSeconds: map[string]float64{}}
		}
		for cause, seconds := range row.GapSeconds {
			sum.GapSeconds[cause] += seconds
		}
		sum.RecordedSeconds += row.RecordedSeconds
		sums[row.Site] = sum
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b api.Availability) int { return strings.Compare(a.Site, b.Site) })
}

// formatAvailability rounds down, and leaves out the time in which the camera was removed or of which nothing is known.
func formatAvailability(row api.Availability, unit string) string {
	total := row.RecordedSeconds
	for cause, seconds := range row.GapSeconds {
		if cause != string(cluster.CauseExpired) && cause != string(cluster.CauseCameraRemoved) {
			total += seconds
		}
	}
	if total == 0 {
		return ""
	}
	return fmt.Sprintf("%.3f%s", math.Floor(row.RecordedSeconds/total*100_000)/1000, unit)
}

// writeAvailabilityCSV omits the first skippedCount columns.
func writeAvailabilityCSV(rows []api.Availability, skippedCount int) error {
	found := map[string]float64{}
	for _, row := range rows {
		maps.Copy(found, row.GapSeconds)
	}
	causes := slices.Sorted(maps.Keys(found))
	header := []string{"camera", "site", "availability_percent", "recorded_seconds"}
	for _, cause := range causes {
		header = append(header, cause+"_seconds")
	}
	records := [][]string{header[skippedCount:]}
	for _, row := range rows {
		record := []string{
			cameracsv.EscapeFormula(row.Camera), cameracsv.EscapeFormula(row.Site), formatAvailability(row, ""),
			strconv.FormatFloat(row.RecordedSeconds, 'f', 3, 64),
		}
		for _, cause := range causes {
			record = append(record, strconv.FormatFloat(row.GapSeconds[cause], 'f', 3, 64))
		}
		records = append(records, record[skippedCount:])
	}
	return csv.NewWriter(os.Stdout).WriteAll(records)
}

func (r ReportRange) fetchResponseSummary(ctx context.Context, s *Session) (summary api.ResponseSummary, err error) {
	query, err := r.buildQuery()
	if err == nil {
		err = s.Call(ctx, http.MethodGet, "/reports/response-summary", query, nil, &summary)
	}
	if len(summary.IncompleteCells) > 0 {
		printNote("The hub may lack alerts of these cells, which are unreachable or catching up: %s.", strings.Join(summary.IncompleteCells, ", "))
	}
	return summary, err
}

type responseTimesCommand struct {
	ReportRange
	By string `enum:"site,user" default:"site" help:"One row for each site, or for each user who acted first."`
}

func (c *responseTimesCommand) Run(ctx context.Context, s *Session) error {
	summary, err := c.fetchResponseSummary(ctx, s)
	if err != nil {
		return err
	}
	formatOptional := func(seconds *float64) string {
		if seconds == nil {
			return ""
		}
		return formatSeconds(*seconds)
	}
	groups := map[string][]api.ResponseGroup{"site": summary.Sites, "user": summary.Users}[c.By]
	return printList(s, groups, strings.ToUpper(c.By)+" ALERTS UNHANDLED ESCALATED FALSE MEDIAN P95 MAX", func(group api.ResponseGroup) []any {
		return []any{
			group.Name, group.AlertCount, group.UnhandledCount, group.EscalatedCount, group.FalseAlarmCount,
			formatOptional(group.MedianSeconds), formatOptional(group.P95Seconds), formatOptional(group.MaxSeconds),
		}
	})
}

type falseAlarmsCommand struct{ ReportRange }

func (c *falseAlarmsCommand) Run(ctx context.Context, s *Session) error {
	summary, err := c.fetchResponseSummary(ctx, s)
	if err != nil {
		return err
	}
	return printList(s, summary.Cameras, "CAMERA FALSE ALERTS", func(group api.ResponseGroup) []any {
		return []any{group.Name, group.FalseAlarmCount, group.AlertCount}
	})
}
