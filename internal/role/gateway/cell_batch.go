package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
)

// maxConcurrentCellCalls bounds the cells that one request to a hub calls at once.
const maxConcurrentCellCalls = 64

// putCamerasOfCells sends each cell its part of a batch. No transaction spans two clusters.
func (s *cameraService) putCamerasOfCells(call *request, input *putCamerasInput,
	items []api.CameraInput) (*jsonReply[api.Page[api.CameraResult]], error) {
	indexesByCell := map[string][]int{}
	for index, item := range items {
		name := s.proxy.hub.FindCell(item.ID)
		indexesByCell[name] = append(indexesByCell[name], index)
	}
	if input.Atomic && !input.DryRun && len(indexesByCell) > 1 {
		return nil, newFieldProblem("query.atomic", true, fmt.Sprintf("the batch has cameras of %d clusters, and only one "+
			"cell's can change together: send a batch for each cell, or import with --partial", len(indexesByCell)))
	}
	results := make([]api.CameraResult, len(items))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCellCalls)
	for name, indexes := range indexesByCell {
		calls.Go(func() error {
			part, err := s.putPart(call, input, name, indexes, items)
			if err == nil && len(part) != len(indexes) {
				err = newProblem(http.StatusBadGateway, "cell %q sent %d results for %d cameras", name, len(part), len(indexes))
			}
			for position, index := range indexes {
				if err == nil {
					results[index], results[index].ID = part[position], items[index].ID
				} else {
					results[index] = api.CameraResult{ID: items[index].ID, Outcome: api.OutcomeFailed, Problem: convertError(err)}
				}
			}
			return nil
		})
	}
	_ = calls.Wait() // Each failure is in the results.
	call.auditDetail, call.hasAuditedParts = summarizeBatch(results, input.DryRun || results[0].NotApplied), true
	return replyWith(api.Page[api.CameraResult]{Items: results})
}

// putPart applies the items at indexes in the named cell or, if cellName is empty, in the hub.
func (s *cameraService) putPart(call *request, input *putCamerasInput, cellName string, indexes []int,
	items []api.CameraInput) ([]api.CameraResult, error) {
	partCall := *call
	if partCall.cell = cellName; cellName == "" {
		reply, err := s.putOwnCameras(&partCall, input, convertSlice(indexes, func(index int) api.CameraInput { return items[index] }))
		if err != nil {
			return nil, err
		}
		return reply.Body.Items, nil
	}
	body := cameraBatchBody{Items: convertSlice(indexes, func(index int) json.RawMessage { return input.Body.Items[index] })}
	page, _, err := repeatInCell[api.Page[api.CameraResult]](s.proxy, &partCall, body)
	return page.Items, err
}
