package auth

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
)

// Errors of single sign-on.
var (
	ErrProviderUserRefused = errors.New("the identity provider's user has no access")
	ErrManagedByProvider   = errors.New("the user signs in at the identity provider, and has only the access of its groups")
)

// ProviderAccount is a user's identity at the identity provider. Such a user has no password, token or stored Grant.
type ProviderAccount struct {
	Subject string
	// Groups are those of the last sign-in that the cluster had then.
	Groups []string
}

// AuthenticateWithProvider signs in the user that redeem returns, and creates it the first time. A user whose groups
// are unchanged needs no control leader. Calls of redeem that fail are limited for each clientAddress.
func (s *Service) AuthenticateWithProvider(ctx context.Context, clientAddress string,
	redeem func() (name string, _ ProviderAccount, _ error)) (Principal, error) {
	if s.documents.IsSuspended() {
		return Principal{}, ErrSuspended
	}
	// The address differs from that of passwords, so that an outage of the provider cannot use up their limit.
	attempt := Login{ClientAddress: "provider " + clientAddress, User: rand.Text()}
	if !s.throttle.charge(attempt, s.now()) {
		return Principal{}, ErrThrottled
	}
	name, account, err := redeem()
	if err != nil {
		return Principal{}, err
	}
	s.throttle.refund(attempt)
	user, err := s.storeProviderUser(ctx, name, account)
	if err != nil {
		return Principal{}, err
	}
	return s.resolveSubject(subject{User: name, PasswordID: user.PasswordID, ProviderTime: s.now().UnixMilli()})
}

func (s *Service) storeProviderUser(ctx context.Context, name string, asserted ProviderAccount) (User, error) {
	user, revision, found := loadDocument[User](s.documents, userKind, name)
	if revision != 0 && (user.Provider == nil || user.Provider.Subject != asserted.Subject) {
		return User{}, fmt.Errorf("%w: the name %q belongs to another user: ask an admin to remove that one",
			ErrProviderUserRefused, name)
	}
	groups := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(asserted.Groups))), func(group string) bool {
		return s.getVersion(groupKind, group).Revision == 0
	})
	var err error
	if !found {
		user = User{Name: name, ID: rand.Text(), PasswordID: rand.Text(), CreatedAt: s.now(), Provider: &ProviderAccount{}}
		err = s.checkCount(userKind, MaxUserCount)
	}
	if err == nil && !slices.Equal(groups, user.Provider.Groups) {
		if len(groups) == 0 {
			user.PasswordID = rand.Text() // ends the user's other sessions
		}
		user.Provider = &ProviderAccount{Subject: asserted.Subject, Groups: groups}
		err = storeDocument(ctx, s.documents, userKind, name, user, revision)
	}
	if err == nil && len(groups) == 0 {
		return User{}, fmt.Errorf("%w: no group of %q has a role: ask an admin to run `faircam group set` for one of %.100q",
			ErrProviderUserRefused, name, asserted.Groups[:min(len(asserted.Groups), 10)])
	}
	return user, err
}

// addGroupAccess gives a user of the identity provider the current access of its groups.
func (s *Service) addGroupAccess(user User) User {
	if user.Provider != nil {
		user.Grant = s.combineGroups(user.Provider.Groups)
	}
	return user
}
