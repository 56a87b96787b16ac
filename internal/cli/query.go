package cli

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

// removal is the JSON result of a command that deletes something.
type removal struct {
	Removed string `json:"removed"`
}

// setParameters adds the parameters that are not empty.
func setParameters(query url.Values, parameters map[string]string) {
	for name, value := range parameters {
		if value != "" {
			query.Set(name, value)
		}
	}
}

// EventSearch selects the newest entries of a log.
type EventSearch struct {
	SearchRange
	Camera string `help:"Camera IDs, separated by commas."`
	Limit  uint32 `default:"100" help:"Most entries to list, from the newest. 0 lists all."`
}

// listNewest returns the newest matching items, oldest first, and says so if there are more.
func listNewest[T any](ctx context.Context, s *Session, path string, search EventSearch,
	parameters map[string]string) ([]T, error) {
	query, items, limit := search.buildQuery(), []T{}, int(search.Limit)
	setParameters(query, parameters)
	setParameters(query, map[string]string{
		"camera": search.Camera, "order": "desc", "limit": strconv.Itoa(api.DefaultPageSize),
	})
	for hasMore := true; hasMore; {
		page, err := apiclient.Fetch[api.Page[T]](ctx, s.Client, http.MethodGet, path, query, nil)
		if err != nil {
			return nil, err
		}
		if len(page.IncompleteCells) > 0 && !query.Has("cursor") {
			printNote("The hub may lack entries of these cells, which are unreachable or catching up: %s.",
				strings.Join(page.IncompleteCells, ", "))
		}
		query.Set("cursor", page.NextCursor)
		items, hasMore = append(items, page.Items...), page.NextCursor != ""
		if limit > 0 && len(items) > limit {
			items, hasMore = items[:limit], false
			printNote("Only the newest %d entries are listed. --limit 0 lists all.", limit)
		}
	}
	slices.Reverse(items)
	return items, nil
}
