package auth

import (
	"context"
	"errors"
	"fmt"
	"reflect"
)

// UserKind is the kind of the documents whose revisions change with ListUsers.
const UserKind = userKind

// ErrManagedByHub refuses a change that the hub would undo. A cell can delete such a user, which lasts while it is cut off.
var ErrManagedByHub = errors.New("the user is managed by the hub: change it there")

func (u User) checkEditable() error {
	if u.IsManagedByHub {
		return fmt.Errorf("user %q: %w", u.Name, ErrManagedByHub)
	} else if u.Provider != nil {
		return fmt.Errorf("user %q: %w: change those instead", u.Name, ErrManagedByProvider)
	}
	return nil
}

// ReplaceManagedUsers makes users the cell's copies of its hub's, while guards are current. It deletes first, and skips
// a name that a local user has.
func (s *Service) ReplaceManagedUsers(ctx context.Context, users []User, guards ...Version) error {
	isListed := map[string]bool{}
	for _, user := range users {
		isListed[user.Name] = true
	}
	for _, name := range s.documents.ListKeys(userKind) {
		if stored, revision, _ := loadDocument[User](s.documents, userKind, name); stored.IsManagedByHub && !isListed[name] {
			if err := s.documents.Delete(ctx, Version{userKind, name, revision}, guards); err != nil {
				return err
			}
		}
	}
	for _, user := range users {
		user.IsManagedByHub = true
		stored, revision, _ := loadDocument[User](s.documents, userKind, user.Name)
		if revision != 0 && !stored.IsManagedByHub || reflect.DeepEqual(stored, user) {
			continue
		}
		if err := storeDocument(ctx, s.documents, userKind, user.Name, user, revision, guards...); err != nil {
			return err
		}
	}
	return nil
}
