package api

import "time"

// Values of Cell.State.
const (
	CellConnected   = "connected"
	CellCatchingUp  = "catching_up"
	CellUnreachable = "unreachable"
)

// Cell is a cluster that is enrolled at a hub.
type Cell struct {
	Name          string     `json:"name"`
	State         string     `json:"state" enum:"connected,catching_up,unreachable" doc:"While it is catching up, new alerts arrive at once, and the hub lacks older ones."`
	LastContact   *time.Time `json:"last_contact" doc:"Null if no running gateway has reached it."`
	CompleteUntil *time.Time `json:"complete_until" doc:"The hub has stored every event that the cell had at this time of the hub's clock."`
	ClockOffsetMS *float64   `json:"clock_offset_ms" doc:"The cell's clock minus the hub's. Null until this gateway has measured it."`
	Version       string     `json:"version,omitempty"`
	Sites         []string   `json:"sites" doc:"The present and former sites of its cameras."`
	CameraCount   int        `json:"camera_count"`
	UserSites     []string   `json:"user_sites,omitempty" doc:"The sites whose users can sign in at the cell."`
	UsersPending  bool       `json:"users_pending" doc:"The cell may lack a change of those users."`
	Message       string     `json:"message,omitempty" doc:"Why this gateway does not reach it."`
}

// CellToken lets one hub enroll a cell.
type CellToken struct {
	Name      string    `json:"name"`
	Token     string    `json:"token"`
	Addresses []string  `json:"addresses" doc:"Where the hub must reach the cell's gateways."`
	ExpiresAt time.Time `json:"expires_at"`
}

// CellEnrollment is the body of PUT /cells/{name}.
type CellEnrollment struct {
	Token   string `json:"token" maxLength:"16384" doc:"From POST /cell/token in the cell."`
	Replace bool   `json:"replace,omitempty" doc:"Accept a cell that was created again under an enrolled name."`
}

// CellResync is the body of POST /cells/{name}/resync.
type CellResync struct {
	Since time.Time `json:"since"`
}

// CauseCellUnreachable is the CoverageGroup.Cause of the cameras whose cell a hub does not hear.
const CauseCellUnreachable = "cell_unreachable"

// PendingCellsHeader has User.PendingCells, separated by commas, in the reply to the deletion of a user.
const PendingCellsHeader = "Faircam-Pending-Cells"
