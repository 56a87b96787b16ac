package gateway

import (
	"context"
	"net/http"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/federation"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
)

const (
	// A list first asks firstCellCallCount cells at once, and then twice as many each time, so that a short page costs
	// few calls and a sparse list few round trips.
	firstCellCallCount = 4
	cellListTimeout    = 5 * time.Second
)

// PartialQuery is the parameter of the lists that a hub reads from its cells.
type PartialQuery struct {
	Partial bool `query:"partial" doc:"At a hub, omit the cells that do not answer and name them in unreachable_cells, instead of replying 503."`
}

// explainOmission returns the reply to a list that lacks the named cell because of cause.
func explainOmission(name string, cause error) error {
	problem := newProblem(http.StatusServiceUnavailable, "the list would lack cell %q: add partial=true or --partial to "+
		"list the others, or ask one cell with --cell: %s", name, convertError(cause).Detail)
	problem.Resource = hub.UnreachableResource
	return problem
}

// cellList is a list that is ordered by a key which starts with a camera's ID. Each cell therefore has one range of it,
// and a cursor means the same at the hub and in every cell.
type cellList[Item any] struct {
	PageQuery
	PartialQuery
	// site, unless it is empty, is the only one that the list selects.
	site string
	// filter, unless it is zero, spares the cells that have no such camera.
	filter hub.CameraFilter
	getKey func(Item) string
	// adopt returns the ID of an item's camera, and marks the item as that of the named cell.
	adopt func(item *Item, cellName string) (cameraID string)
}

// listCells returns the cells that can have items after the call's cursor, in order.
func (l cellList[Item]) listCells(p *cellProxy, call *request) []string {
	grant, cameraIDs := call.principal.Grant, call.getQueryList("camera")
	if l.site != "" {
		grant.Sites = []string{l.site}
	}
	after, _ := decodeCursor[string](call, l.Cursor) // The hub's own page has checked it.
	return slices.DeleteFunc(p.hub.ListCellNames(grant), func(name string) bool {
		return after != nil && *after >= name+"/" || // "/" follows "."
			!p.hub.MayHaveCamera(name, l.filter) ||
			len(cameraIDs) > 0 && !slices.ContainsFunc(cameraIDs, func(id string) bool { return cluster.GetCellPrefix(id) == name })
	})
}

// addCells returns the page of the whole list, given own, which is that of the hub's cameras.
func (l cellList[Item]) addCells(p *cellProxy, call *request, own api.Page[Item]) (*jsonReply[api.Page[Item]], error) {
	names := l.listCells(p, call)
	if len(names) == 0 {
		return replyWith(own)
	}
	p.lists.releaseListItems(call, int(call.listedItemCount)) // A slow cell must hold no share of the budget.
	merged, hasMore := api.Page[Item]{Items: []Item{}}, own.NextCursor != ""
	var pages []api.Page[Item]
	var failures []error
	for index, name := range names {
		ownCount := sort.Search(len(own.Items), func(index int) bool { return l.getKey(own.Items[index]) > name+"." })
		merged.Items, own.Items = append(merged.Items, own.Items[:ownCount]...), own.Items[ownCount:]
		if len(merged.Items) >= l.Limit {
			hasMore = true
			break
		}
		if len(pages) == 0 {
			count := min(firstCellCallCount+index, maxConcurrentCellCalls, len(names)-index)
			pages, failures = l.fetchPages(p, call, names[index:][:count], l.Limit-len(merged.Items))
		}
		if failures[0] != nil && !l.Partial {
			return nil, explainOmission(name, failures[0])
		} else if failures[0] != nil {
			merged.UnreachableCells = append(merged.UnreachableCells, name)
		}
		merged.Items = append(merged.Items, pages[0].Items...)
		hasMore = hasMore || pages[0].NextCursor != "" && len(merged.Items) >= l.Limit
		pages, failures = pages[1:], failures[1:]
	}
	if merged.Items = append(merged.Items, own.Items...); len(merged.Items) >= l.Limit && (hasMore || len(merged.Items) > l.Limit) {
		merged.Items = merged.Items[:l.Limit]
		merged.NextCursor = encodeCursor(call, l.getKey(merged.Items[l.Limit-1]))
	}
	return &jsonReply[api.Page[Item]]{Body: merged}, p.lists.reserveListItems(call, len(merged.Items))
}

// fetchPages returns, for each of the named cells, its first limit items after the call's cursor, or an error.
func (l cellList[Item]) fetchPages(p *cellProxy, call *request, names []string, limit int) ([]api.Page[Item], []error) {
	ctx, cancel := context.WithTimeout(call, cellListTimeout)
	defer cancel()
	pages, failures := make([]api.Page[Item], len(names)), make([]error, len(names))
	var calls sync.WaitGroup
	for index, name := range names {
		calls.Go(func() {
			query, cellCall := call.httpRequest.URL.Query(), *call
			query.Set("limit", strconv.Itoa(limit))
			query["camera"] = slices.DeleteFunc(call.getQueryList("camera"), func(id string) bool {
				return cluster.GetCellPrefix(id) != name
			})
			cellCall.cell = name
			page, err := fetchFromCell[api.Page[Item]](ctx, p, &cellCall, call.httpRequest.URL.Path+"?"+query.Encode())
			for position := 0; position < len(page.Items) && err == nil; position++ {
				if id := l.adopt(&page.Items[position], name); !federation.IsCameraOf(name, id) {
					err = newProblem(http.StatusBadGateway, "it has listed camera %.64q, which is not its own", id)
				}
			}
			if failures[index] = err; err == nil {
				pages[index] = page
			}
		})
	}
	calls.Wait()
	return pages, failures
}
