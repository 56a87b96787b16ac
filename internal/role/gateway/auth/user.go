package auth

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"
)

// MaxUserCount is the largest number of users.
const MaxUserCount = 10000

// User is a person or a service account.
type User struct {
	Name string
	// ID distinguishes users that had the same name at different times.
	ID string
	Grant
	// PasswordHash is empty for a user that authenticates with tokens only.
	PasswordHash string
	PasswordID   string
	CreatedAt    time.Time
	// IsManagedByHub marks a cell's copy of a user of its hub.
	IsManagedByHub bool `json:",omitempty"`
	// Provider is nil for a local user.
	Provider *ProviderAccount `json:",omitempty"`
}

// GetUser returns the user with the given name.
func (s *Service) GetUser(name string) (User, error) {
	user, _, found := loadDocument[User](s.documents, userKind, name)
	if !found {
		return User{}, fmt.Errorf("user %q: %w", name, ErrNotFound)
	}
	return s.addGroupAccess(user), nil
}

// ListUsers returns every user, ordered by name.
func (s *Service) ListUsers() []User {
	users := listDocuments[User](s.documents, userKind)
	for index, user := range users {
		users[index] = s.addGroupAccess(user)
	}
	return users
}

// UserChange names the user that a call changes, and who calls.
type UserChange struct {
	Caller Principal
	Name   string
	// Check may refuse the change. It gets the user that the change replaces, whose ID is empty if there is none.
	Check func(current User) error
}

// PutUser creates or updates a user. A nil password keeps the current one, and an empty one disables
// password sign-in. Changing the password ends the user's sessions.
func (s *Service) PutUser(ctx context.Context, change UserChange, grant Grant, password *string) (User, error) {
	previous, revision, found := loadDocument[User](s.documents, userKind, change.Name)
	if err := cmp.Or(previous.checkEditable(), change.Check(previous)); err != nil {
		return User{}, err
	}
	user := previous
	if !found {
		if err := s.checkCount(userKind, MaxUserCount); err != nil {
			return User{}, err
		}
		user = User{Name: change.Name, ID: rand.Text(), CreatedAt: s.now()}
	}
	user.Grant = grant
	if password != nil {
		if err := s.setPassword(ctx, &user, *password); err != nil {
			return User{}, err
		}
	}
	guards, err := s.guardUserChange(change, previous, user)
	if err != nil {
		return User{}, err
	}
	return user, storeDocument(ctx, s.documents, userKind, change.Name, user, revision, guards...)
}

func (s *Service) guardUserChange(change UserChange, before, after User) ([]Version, error) {
	if before.isClusterAdmin() && !after.isClusterAdmin() || before.isSignInAdmin() && !after.isSignInAdmin() {
		return s.guardRemainingAdmin(change.Caller, change.Name, "")
	}
	return nil, nil
}

// ChangePassword replaces a user's password after verifying the current one, and returns the principal of a sign-in
// with newPassword.
func (s *Service) ChangePassword(ctx context.Context, attempt Login, newPassword string) (Principal, error) {
	user, revision, _ := loadDocument[User](s.documents, userKind, attempt.User)
	principal, err := s.AuthenticatePassword(ctx, attempt)
	if err = cmp.Or(err, user.checkEditable()); err != nil {
		return Principal{}, err
	}
	if err := s.setPassword(ctx, &user, newPassword); err != nil {
		return Principal{}, err
	}
	principal.subject.PasswordID = user.PasswordID
	return principal, storeDocument(ctx, s.documents, userKind, attempt.User, user, revision)
}

func (s *Service) setPassword(ctx context.Context, user *User, password string) (err error) {
	user.PasswordHash, user.PasswordID = "", rand.Text()
	if password != "" {
		user.PasswordHash, err = s.hashPassword(ctx, password)
	}
	return err
}

// DeleteUser deletes a user. Its tokens, sessions and links stop working with that one write.
func (s *Service) DeleteUser(ctx context.Context, change UserChange) error {
	user, revision, found := loadDocument[User](s.documents, userKind, change.Name)
	if err := change.Check(s.addGroupAccess(user)); err != nil {
		return err
	} else if !found {
		return fmt.Errorf("user %q: %w", change.Name, ErrNotFound)
	}
	guards, err := s.guardUserChange(change, user, User{})
	if err != nil {
		return err
	}
	if err := s.documents.Delete(ctx, Version{userKind, user.Name, revision}, guards); err != nil {
		return err
	}
	for _, token := range s.ListTokens() {
		if token.GetOwner() != user.Name {
			continue
		}
		if err := s.deleteToken(ctx, token.ID); err != nil {
			return fmt.Errorf("user %q is deleted, but its unusable token %s is still listed: %w", user.Name, token.ID, err)
		}
	}
	return s.deleteDocument(ctx, layoutsKind, user.Name)
}

// Login is one attempt to sign in with a password.
type Login struct {
	User     string
	Password string
	// ClientAddress is the caller's IP address. Failed attempts are limited for each address.
	ClientAddress string
}

// AuthenticatePassword verifies a login. An unknown user costs the same time as a wrong password.
func (s *Service) AuthenticatePassword(ctx context.Context, attempt Login) (Principal, error) {
	if s.documents.IsSuspended() {
		return Principal{}, ErrSuspended
	}
	// Charging inside the slot keeps the attempts that wait for one from counting as failures.
	if err := s.hashSlots.Acquire(ctx, 1); err != nil {
		return Principal{}, err
	}
	defer s.hashSlots.Release(1)
	if !s.throttle.charge(attempt, s.now()) {
		return Principal{}, ErrThrottled
	}
	user, _, _ := loadDocument[User](s.documents, userKind, attempt.User)
	if !s.verifyPassword(user.PasswordHash, attempt.Password) {
		return Principal{}, fmt.Errorf("%w: the user name or the password is wrong", ErrUnauthenticated)
	}
	s.throttle.refund(attempt)
	return s.resolveSubject(subject{User: user.Name, PasswordID: user.PasswordID})
}

func (s *Service) resolveUser(credential subject) (Principal, error) {
	user, err := s.GetUser(credential.User)
	if user.Provider != nil && user.Role == "" {
		return Principal{}, fmt.Errorf("%w: no group of the user has a role any more: ask an admin", ErrUnauthenticated)
	}
	if err != nil || user.PasswordHash == "" && user.Provider == nil || user.PasswordID != credential.PasswordID {
		return Principal{}, fmt.Errorf("%w: the user was deleted or its password changed: sign in again", ErrUnauthenticated)
	}
	return Principal{Name: user.Name, User: user.Name, Owner: user.Name, Grant: user.Grant, subject: credential}, nil
}
