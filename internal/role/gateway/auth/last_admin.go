package auth

import "fmt"

// guardRemainingAdmin returns the documents that give somebody admin access to all sites after a change takes it from
// the user userName or the token tokenID. The change is stored only while those documents are unchanged, so two admins
// cannot remove each other at the same time.
//
// The remaining admin is the caller, unless the change affects the caller. Then it is another user with a password.
func (s *Service) guardRemainingAdmin(caller Principal, userName, tokenID string) ([]Version, error) {
	affectsUser := userName != "" && caller.Owner == userName
	// A cell must keep an admin of its own, for the time in which it is cut off. The same holds for an outage of the
	// identity provider.
	if !affectsUser && !caller.IsForwarded() && !caller.IsSingleSignOn() && (tokenID == "" || caller.GetTokenID() != tokenID) {
		guards := []Version{s.getVersion(userKind, caller.Owner), s.getTokenVersion(caller.GetTokenID())}
		if current, err := s.Refresh(caller); err != nil || !current.isClusterAdmin() {
			return nil, fmt.Errorf("%w: %s has just lost the admin role", ErrLastAdmin, caller.Name)
		}
		return guards, nil
	}
	for _, name := range s.documents.ListKeys(userKind) {
		if user, revision, _ := loadDocument[User](s.documents, userKind, name); name != userName && user.isSignInAdmin() {
			return []Version{{userKind, name, revision}}, nil
		}
	}
	// Programs that hold tokens usually have the bootstrap token too. A person who signs in may never have seen it.
	if version := s.getTokenVersion(BootstrapTokenID); !affectsUser && tokenID != BootstrapTokenID && version.Revision == 0 {
		return []Version{version}, nil
	}
	return nil, fmt.Errorf("%w: first give another user a password and the admin role on all sites", ErrLastAdmin)
}

func (u User) isSignInAdmin() bool { return u.isClusterAdmin() && u.PasswordHash != "" }
