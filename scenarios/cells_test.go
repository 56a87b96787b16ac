package scenarios_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
)

func TestAlertsOfACutCellReachItsConsolesAndLaterTheHub(t *testing.T) {
	t.Parallel()
	const backlogCount = 300
	s := loadSmallScenario(t, "cells", 1)
	s.Duration, s.Cells.Count, s.Cameras.Count, s.Targets = 28*time.Second, 2, 8, nil
	s.Cells.Hub.Machines = []scenario.MachineGroup{
		{Count: 1, Roles: []cluster.Role{cluster.RoleControl, cluster.RoleRecord, cluster.RoleGateway}},
		{Count: 1, Roles: []cluster.Role{cluster.RoleRecord}},
	}
	firstCell := scenario.CellSelector{Count: 1}
	s.Timeline = []scenario.Entry{
		{Fault: scenario.CutCell, At: time.Second, Duration: 8 * time.Second, Cells: firstCell},
		{Fault: scenario.AlertBacklog, At: 2 * time.Second, Duration: 2 * time.Second, Count: backlogCount, Cells: firstCell},
	}
	command := newCommand(t, s)
	measures := requireOnlyKnownViolations(t, command, command.Run(t.Context())).Measures
	assert.Greater(t, measures["hub.stored_alerts"], float64(backlogCount))
	assert.Contains(t, measures, "hub.onset_to_alert_ms.max")
	assert.Contains(t, measures, "hub.catch_up_ms.max")
}
