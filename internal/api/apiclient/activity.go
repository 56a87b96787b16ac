package apiclient

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/faircam/faircam/internal/api"
)

// SearchActivity returns all pages of a search. query has its parameters.
func (c *Client) SearchActivity(ctx context.Context, camera string, query url.Values) (api.Activity, error) {
	query = maps.Clone(query)
	query.Set("limit", strconv.Itoa(api.MaxPageSize))
	all := api.Activity{Items: []api.Interval{}, Unindexed: []api.Interval{}}
	for {
		page, err := Fetch[api.Activity](ctx, c, http.MethodGet, BuildPath("cameras", camera, "activity"), query, nil)
		all.Items, all.Unindexed = append(all.Items, page.Items...), append(all.Unindexed, page.Unindexed...)
		all.UnreachableNodes = slices.Compact(slices.Sorted(slices.Values(append(all.UnreachableNodes, page.UnreachableNodes...))))
		if err != nil || page.NextCursor == "" {
			return all, err
		}
		query.Set("cursor", page.NextCursor)
	}
}

// ReadThumbnail returns a small JPEG image from within 5 s of captureTime.
func (c *Client) ReadThumbnail(ctx context.Context, camera string, captureTime time.Time) ([]byte, error) {
	response, err := c.Open(ctx, BuildPath("cameras", camera, "thumbnail.jpg"), url.Values{"time": {captureTime.Format(time.RFC3339Nano)}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
