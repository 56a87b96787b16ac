package controlclient

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"sync"
)

type requestScopeKey struct{}

// requestScope is one attempt of an API call.
type requestScope struct {
	callID  string
	usedIDs sync.Map // of the requests that have succeeded, as keys
}

// WithCallID returns a context in which a change of one object has the same Request.ID on every gateway. callID must be
// equal only in the attempts of one API call.
func WithCallID(ctx context.Context, callID string) context.Context {
	return context.WithValue(ctx, requestScopeKey{}, &requestScope{callID: callID})
}

// chooseRequestID returns the ID of request, and a function to call once it has succeeded.
func chooseRequestID(ctx context.Context, request *Request) (id string, markUsed func()) {
	if scope, hasScope := ctx.Value(requestScopeKey{}).(*requestScope); hasScope && request.getChangeTarget() != "" {
		id = fmt.Sprintf("%x", sha256.Sum256([]byte(scope.callID+"\x00"+request.getChangeTarget())))
		if _, isUsed := scope.usedIDs.Load(id); !isUsed {
			return id, func() { scope.usedIDs.Store(id, nil) }
		}
	}
	return rand.Text(), func() {}
}

// getChangeTarget names the operation and the object of a request that changes what the API shows. It is empty for others.
func (r *Request) getChangeTarget() string {
	switch {
	case r.PutCameras != nil && !r.PutCameras.DryRun:
		ids := make([]string, len(r.PutCameras.Puts))
		for index := range ids {
			ids[index] = r.PutCameras.Puts[index].ID
		}
		return fmt.Sprintf("put cameras %q", ids)
	case r.RemoveCamera != nil:
		return "remove camera " + r.RemoveCamera.Camera
	case r.PutHold != nil:
		return fmt.Sprintf("put hold %q %q", r.PutHold.Camera, r.PutHold.Hold.ID)
	case r.ReleaseHold != nil:
		return fmt.Sprintf("release hold %q %q", r.ReleaseHold.Camera, r.ReleaseHold.Hold.ID)
	case r.DisarmZone != nil:
		return fmt.Sprintf("disarm zone %q %d", r.DisarmZone.Camera, r.DisarmZone.Zone)
	case r.SetNodeState != nil:
		return "set node state " + r.SetNodeState.Node
	case r.PutDocument != nil:
		return fmt.Sprintf("put document %q %q", r.PutDocument.Kind, r.PutDocument.Key)
	case r.DeleteDocument != nil:
		return fmt.Sprintf("delete document %q %q", r.DeleteDocument.Kind, r.DeleteDocument.Key)
	case r.Retention != nil:
		return "retention"
	default:
		return ""
	}
}
