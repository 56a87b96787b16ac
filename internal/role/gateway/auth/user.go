package auth

import (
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
}

// GetUser returns the user with the given name.
func (s *Service) GetUser(name string) (User, error) {
	user, _, found := loadDocument[User](s.documents, userKind, name)
	if !found {
		return User{}, fmt.Errorf("user %q: %w", name, ErrNotFound)
	}
	return user, nil
}

// ListUsers returns every user, ordered by name.
func (s *Service) ListUsers() []User { return listDocuments[User](s.documents, userKind) }

// PutUser creates or updates a user. A nil password keeps the current one, and an empty one disables
// password sign-in. Changing the password ends the user's sessions.
func (s *Service) PutUser(ctx context.Context, name string, grant Grant, password *string) (User, error) {
	user, revision, found := loadDocument[User](s.documents, userKind, name)
	if !found {
		if err := s.checkCount(userKind, MaxUserCount); err != nil {
			return User{}, err
		}
		user = User{Name: name, ID: rand.Text(), CreatedAt: s.now()}
	}
	user.Grant = grant
	if password != nil {
		if err := s.setPassword(ctx, &user, *password); err != nil {
			return User{}, err
		}
	}
	return user, storeDocument(ctx, s.documents, userKind, name, user, revision)
}

// ChangePassword replaces a user's password after verifying the current one.
func (s *Service) ChangePassword(ctx context.Context, attempt Login, newPassword string) error {
	user, revision, _ := loadDocument[User](s.documents, userKind, attempt.User)
	if _, err := s.AuthenticatePassword(ctx, attempt); err != nil {
		return err
	}
	if err := s.setPassword(ctx, &user, newPassword); err != nil {
		return err
	}
	return storeDocument(ctx, s.documents, userKind, attempt.User, user, revision)
}

func (s *Service) setPassword(ctx context.Context, user *User, password string) (err error) {
	user.PasswordHash, user.PasswordID = "", rand.Text()
	if password != "" {
		user.PasswordHash, err = s.hasher.hashPassword(ctx, password)
	}
	return err
}

// DeleteUser deletes a user. Its tokens, sessions and links stop working with that one write.
func (s *Service) DeleteUser(ctx context.Context, name string) error {
	if _, err := s.GetUser(name); err != nil {
		return err
	}
	if err := s.documents.Delete(ctx, userKind, name); err != nil {
		return err
	}
	for _, token := range s.ListTokens() {
		if token.User != name {
			continue
		}
		if err := s.documents.Delete(ctx, tokenKind, token.ID); err != nil {
			return fmt.Errorf("user %q is deleted, but its unusable token %s is still listed: %w", name, token.ID, err)
		}
	}
	return nil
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
	if !s.throttle.charge(attempt, s.now()) {
		return Principal{}, ErrThrottled
	}
	user, _, _ := loadDocument[User](s.documents, userKind, attempt.User)
	matches, err := s.hasher.verifyPassword(ctx, user.PasswordHash, attempt.Password)
	if err != nil {
		return Principal{}, err
	}
	if !matches {
		return Principal{}, fmt.Errorf("%w: the user name or the password is wrong", ErrUnauthenticated)
	}
	s.throttle.refund(attempt)
	return s.resolveSubject(subject{User: user.Name, PasswordID: user.PasswordID})
}

func (s *Service) resolveUser(credential subject) (Principal, error) {
	user, err := s.GetUser(credential.User)
	if err != nil || user.PasswordHash == "" || user.PasswordID != credential.PasswordID {
		return Principal{}, fmt.Errorf("%w: the user was deleted or its password changed: sign in again", ErrUnauthenticated)
	}
	return Principal{Name: user.Name, User: user.Name, Grant: user.Grant, subject: credential}, nil
}
