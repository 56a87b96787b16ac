package cell

import (
	"context"
	"net/http"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const signingTimeout = time.Second

// serveRevocations replies with the list of each control node that answers, since one that is cut off may lack the
// latest revocation.
func (s *Service) serveRevocations(writer http.ResponseWriter, request *http.Request) error {
	if _, err := readRequest[struct{}](writer, request, maxRequestSize); err != nil {
		return err
	}
	lists := []pki.RevocationList{}
	if len(s.control.ListDocuments(controlclient.NodeRevocationKind)) == 0 {
		return writeReply(writer, lists)
	}
	for _, signer := range s.control.ListNodes(cluster.RoleControl) {
		ctx, cancel := context.WithTimeout(request.Context(), signingTimeout)
		if list, err := node.SignRevocations.Call(ctx, s.env.Client, signer.Address, rpc.Empty{}); err == nil {
			lists = append(lists, list)
		}
		cancel()
	}
	return writeReply(writer, lists)
}
