package node

import (
	"context"

	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// SignRevocations returns the revocations that a control node has applied. Only the gateways of a cell call it.
const SignRevocations rpc.Method[rpc.Empty, pki.RevocationList] = "pki.v1/SignRevocations"

func registerRevocationSigner(env *Env) {
	if authority := env.Credentials.Authority; authority != nil {
		SignRevocations.Handle(env.Server, rpc.FromGateway, func(context.Context, rpc.Empty) (pki.RevocationList, error) {
			return authority.SignRevocations(env.Server.Revocations.CopyVersions())
		})
	}
}
