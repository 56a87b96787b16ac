package rpc

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/cluster"
)

// Callers lists the roles that may call a method, stream or protocol. Every Handle method requires it.
type Callers []cluster.Role

// Common values of Callers.
var (
	FromAnyRole = Callers{
		cluster.RoleControl, cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect, cluster.RoleGateway,
	}
	FromControl = Callers{cluster.RoleControl}
	FromCapture = Callers{cluster.RoleCapture}
	FromRecord  = Callers{cluster.RoleRecord}
	FromGateway = Callers{cluster.RoleGateway}
)

// Or returns the union of c and other.
func (c Callers) Or(other Callers) Callers { return slices.Concat(c, other) }

func (c Callers) authorize(caller Peer, name string) error {
	if !slices.Contains(c, caller.Role) {
		return status.Errorf(codes.PermissionDenied, "node %q has role %q, but %s serves only the roles %v", caller.Name,
			caller.Role, name, c)
	}
	return nil
}
