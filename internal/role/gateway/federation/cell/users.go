package cell

import (
	"encoding/json"
	"net/http"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

// storeUsers applies a federation.UserSet. Each write is guarded by the access document, which a later set or another
// hub's enrollment changes first.
func (s *Service) storeUsers(writer http.ResponseWriter, request *http.Request) error {
	set, err := readRequest[federation.UserSet](writer, request, federation.MaxMessageSize)
	if err != nil {
		return err
	}
	var users []auth.User
	if err := json.Unmarshal(set.Users, &users); err != nil {
		return api.NewProblem(http.StatusBadRequest, "the users are invalid: %v", err)
	}
	ctx := request.Context()
	if err := s.control.SyncView(ctx); err != nil {
		return err
	}
	access, revision := federation.LoadDocument[hubAccess](s.control, controlclient.HubAccessKind, accessKey)
	if set.Revision < access.UsersRevision || !hasClientKey(request, access.KeyHash) {
		return api.NewProblem(http.StatusConflict, "cell %q has later users than those of revision %d", s.name, set.Revision)
	}
	access.UsersRevision, access.UsersDigest = set.Revision, ""
	if revision, err = federation.StoreDocument(ctx, s.control, controlclient.HubAccessKind, accessKey, access, revision); err != nil {
		return err
	}
	guard := auth.Version{Kind: controlclient.HubAccessKind, Key: accessKey, Revision: revision}
	if err := s.options.Auth.ReplaceManagedUsers(ctx, users, guard); err != nil {
		return err
	}
	access.UsersDigest, access.StoredUsersDigest = set.GetDigest(), federation.DigestDocuments(s.control, auth.UserKind)
	_, err = federation.StoreDocument(ctx, s.control, controlclient.HubAccessKind, accessKey, access, revision)
	return err
}

// computeUsersDigest returns federation.Summary.UsersDigest. A local change or a restore makes the hub send them again.
func (s *Service) computeUsersDigest() string {
	access, _ := federation.LoadDocument[hubAccess](s.control, controlclient.HubAccessKind, accessKey)
	if access.StoredUsersDigest != federation.DigestDocuments(s.control, auth.UserKind) {
		return ""
	}
	return access.UsersDigest
}
