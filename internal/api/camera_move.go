package api

import (
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// CameraMove is the latest change of a camera's owner.
type CameraMove struct {
	From   string    `json:"from" doc:"The previous owner."`
	Reason string    `json:"reason" doc:"owner_dead, owner_restarted, owner_failing, receive_late, storage_late, drain or rebalance."`
	Time   time.Time `json:"time"`
}

// NewCameraMove returns nil for a camera that has not moved.
func NewCameraMove(move cluster.Move) *CameraMove {
	if move.From == "" {
		return nil
	}
	return &CameraMove{From: move.From, Reason: string(move.Reason), Time: move.Time.Std()}
}

// String describes the move, or returns "" for nil.
func (m *CameraMove) String() string {
	if m == nil {
		return ""
	}
	return fmt.Sprintf("from %s at %s (%s)", m.From, m.Time.Local().Format(time.RFC3339), m.Reason)
}
