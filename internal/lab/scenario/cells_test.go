package scenario

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const cellScenario = minimalScenario + "cells: {count: 3, hub: {machines: [{count: 3, roles: [control, record, gateway]}]}}\n"

func TestEachClusterPerformsOnlyItsOwnSteps(t *testing.T) {
	plan, err := expandText(cellScenario + `timeline:
  - {at: 1s, fault: cut_cell, cells: {first: 1}}
  - {at: 2s, fault: kill, nodes: {machine: machine-0}, cells: {count: 1}}
  - {at: 3s, fault: pause, hub: true}`)
	require.NoError(t, err)
	var faults [][]Fault
	for _, own := range append([]*Plan{plan.Hub}, plan.Cells...) {
		faults = append(faults, []Fault{own.Steps[0].Fault, own.Steps[1].Fault, own.Steps[2].Fault})
	}
	assert.Equal(t, [][]Fault{
		{Observe, Observe, Pause}, {Observe, Kill, Observe}, {CutCell, Observe, Observe}, {CutCell, Observe, Observe},
	}, faults)
	assert.Equal(t, plan.Cells[0].Nodes[0].Machine, plan.Cells[0].Steps[1].Nodes.Machine)
	require.Len(t, plan.Cameras, 100)
	assert.Equal(t, "cell-002.cam-00033", plan.Cameras[99].ID)
}

func TestInvalidCellEntriesNameTheirField(t *testing.T) {
	for text, expected := range map[string]string{
		minimalScenario + "timeline: [{fault: cut_cell}]":                           "set cells.count",
		minimalScenario + "cells: {count: 2}":                                       "cells.hub.machines has no control node",
		cellScenario + "timeline: [{fault: cut_cell, cells: {first: 2, count: 2}}]": "timeline[0].cells.count is 2",
		cellScenario + "timeline: [{fault: vanish, hub: true}]":                     "remove hub",
		cellScenario + "timeline: [{fault: kill, external: true}]":                  "remove external",
	} {
		_, err := expandText(text)
		assert.ErrorContains(t, err, expected)
	}
}
