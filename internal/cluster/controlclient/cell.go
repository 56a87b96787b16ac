package controlclient

// Kinds of the documents that join a hub and its cells. They need cluster.FormatVersion3.
const (
	// CellKind has the name of one of a hub's cells as its key. No camera of the hub has that name as its prefix.
	CellKind = "cell/1"
	// HubAccessKind says which hub may call a cell.
	HubAccessKind = "hub_access/1"
)

// NewCellPrefixError refuses a cell and a camera of the hub whose IDs could not be told apart.
func NewCellPrefixError(cellName, cameraID string) *Error {
	return ErrConflict.WithMessage("camera %q of the hub and cell %q exclude each other, because every ID that starts with "+
		"%q belongs to that cell: use another ID or another name. A removed camera counts until its video has "+
		"expired: see `faircam camera list --removed`", cameraID, cellName, cellName+".")
}
