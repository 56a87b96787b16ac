package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

const (
	searchConcurrency = 8
	maxThumbnailCount = 10_000
	// thumbnailOffset into an interval selects a thumbnail that is not from before it.
	thumbnailOffset = 2500 * time.Millisecond
)

// SearchCommand is `faircam search`.
type SearchCommand struct {
	Cameras     []string `arg:"" optional:"" help:"Camera IDs."`
	Site        string   `help:"Search every camera of this site."`
	SearchRange `embed:""`
	Region      string `default:"0,0,1,1" placeholder:"X0,Y0,X1,Y1" help:"Part of the picture, in 0..1 from the top left. Default: all of it."`
	Class       string `placeholder:"NAME" help:"person finds only the people that a model has seen. Default: every change."`
	JoinSeconds uint32 `default:"5" help:"Join intervals that are at most this many seconds apart."`
	Thumbnails  string `type:"path" placeholder:"DIR" help:"Write a picture of each match into this directory."`
	Options     `embed:""`
}

// searchResult is one camera's.
type searchResult struct {
	Camera string `json:"camera"`
	api.Activity
}

type searchRow struct {
	camera, state string
	api.Interval
}

// Run prints the matching and the unindexed intervals in order.
func (c *SearchCommand) Run(ctx context.Context, s *Session) error {
	ids, err := c.listCameras(ctx, s)
	if err != nil {
		return err
	}
	query := c.buildQuery()
	setParameters(query, map[string]string{"region": c.Region, "class": c.Class, "join_seconds": fmt.Sprint(c.JoinSeconds)})
	results := make([]searchResult, len(ids))
	if err := runConcurrently(ctx, len(ids), func(ctx context.Context, index int) (err error) {
		results[index].Camera = ids[index]
		results[index].Activity, err = s.SearchActivity(ctx, ids[index], query)
		return err
	}); err != nil {
		return err
	}
	var matches, unindexed []searchRow
	var unreachableNodes []string
	for _, result := range results {
		for _, interval := range result.Items {
			matches = append(matches, searchRow{result.Camera, "match", interval})
		}
		for _, interval := range result.Unindexed {
			unindexed = append(unindexed, searchRow{result.Camera, "not examined", interval})
		}
		unreachableNodes = append(unreachableNodes, result.UnreachableNodes...)
	}
	if slices.Sort(unreachableNodes); len(unreachableNodes) > 0 {
		printNote("These record nodes do not answer, and may have the index of time that is listed as not examined: %s.",
			strings.Join(slices.Compact(unreachableNodes), ", "))
	}
	if c.Thumbnails != "" {
		if err := c.writeThumbnails(ctx, s, matches); err != nil {
			return err
		}
	}
	if s.asJSON {
		return printJSON(results)
	}
	rows := slices.Concat(matches, unindexed)
	slices.SortStableFunc(rows, func(a, b searchRow) int { return a.Start.Compare(b.Start) })
	return printTable(rows, "START DURATION CAMERA RESULT", func(row searchRow) []any {
		return []any{row.Start, row.End.Sub(row.Start), row.camera, row.state}
	})
}

func runConcurrently(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(searchConcurrency)
	for index := range count {
		group.Go(func() error { return run(ctx, index) })
	}
	return group.Wait()
}

func (c *SearchCommand) listCameras(ctx context.Context, s *Session) (ids []string, _ error) {
	ids = strings.Fields(strings.ReplaceAll(strings.Join(c.Cameras, " "), ",", " "))
	if (len(ids) == 0) == (c.Site == "") {
		return nil, errors.New("give either camera IDs or --site")
	} else if len(ids) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(ids))), nil
	}
	cameras, err := apiclient.ListAll[api.Camera](ctx, s.Client, "/cameras", url.Values{"site": {c.Site}, "include_removed": {strconv.FormatBool(true)}})
	for _, camera := range cameras {
		ids = append(ids, camera.ID)
	}
	if err == nil && len(ids) == 0 {
		err = fmt.Errorf("--site %q has no camera: see `faircam site list`", c.Site)
	}
	return ids, err
}

func (c *SearchCommand) writeThumbnails(ctx context.Context, s *Session, matches []searchRow) error {
	if len(matches) > maxThumbnailCount {
		return fmt.Errorf("--thumbnails takes at most %d matches, and there are %d: narrow the search, or raise --join-seconds",
			maxThumbnailCount, len(matches))
	}
	if err := os.MkdirAll(c.Thumbnails, 0o700); err != nil {
		return err
	}
	isMissing := make([]bool, len(matches))
	err := runConcurrently(ctx, len(matches), func(ctx context.Context, index int) error {
		match := matches[index]
		image, err := s.ReadThumbnail(ctx, match.camera, match.Start.Add(min(thumbnailOffset, match.End.Sub(match.Start)/2)))
		if isMissing[index] = apiclient.GetStatusCode(err) == http.StatusNotFound; isMissing[index] {
			return nil
		} else if err != nil {
			return err
		}
		name := filepath.Base(match.camera + match.Start.UTC().Format("_20060102T150405Z.jpg"))
		return os.WriteFile(filepath.Join(c.Thumbnails, name), image, 0o600)
	})
	if count := len(slices.DeleteFunc(isMissing, func(is bool) bool { return !is })); count > 0 {
		printNote("%d of %d matches have no thumbnail.", count, len(matches))
	}
	return err
}
