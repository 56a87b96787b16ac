package control

import (
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// After a rack fails, most record nodes ask for the repair targets while the writer commits the takeovers. From
// minSharedTargetCount targets, they share one answer for sharedTargetsDuration.
const (
	minSharedTargetCount  = 64
	sharedTargetsDuration = 500 * time.Millisecond
)

type sharedRepairTargets struct {
	mutex     sync.Mutex
	targets   []cluster.RepairTarget
	expiresAt time.Time
}

func (s *sharedRepairTargets) getResponse(readTargets func() controlclient.Response) controlclient.Response {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().Before(s.expiresAt) {
		return controlclient.Response{RepairTargets: s.targets}
	}
	response := readTargets()
	if len(response.RepairTargets) >= minSharedTargetCount {
		s.targets, s.expiresAt = response.RepairTargets, time.Now().Add(sharedTargetsDuration)
	}
	return response
}
