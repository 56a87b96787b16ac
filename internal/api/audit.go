package api

import "time"

// AuditEntry records who viewed, exported or changed what, or was refused.
type AuditEntry struct {
	ID      string    `json:"id"`
	Time    time.Time `json:"time"`
	User    string    `json:"user"`
	TokenID string    `json:"token_id,omitempty"`
	ViaLink bool      `json:"via_link,omitempty" doc:"The caller used a link that the user had signed."`
	Address string    `json:"address" doc:"The caller's IP address."`
	Gateway string    `json:"gateway"`
	Action  string    `json:"action" doc:"The operation ID."`
	Path    string    `json:"path"`
	Object  string    `json:"object,omitempty" doc:"The kind and name of what the call read or changed, such as user alice."`
	Site    string    `json:"site,omitempty" doc:"The site of the camera, or of its recording, at that time."`
	Cell    string    `json:"cell,omitempty" doc:"At a hub, the cell that served the request. If the request was made there, gateway is CELL/NODE."`
	Camera  string    `json:"camera,omitempty"`
	Status  int       `json:"status" doc:"The HTTP status of the reply."`
	Detail  string    `json:"detail,omitempty"`
}
