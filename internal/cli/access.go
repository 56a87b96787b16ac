package cli

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

// UserCommand is `faircam user`.
type UserCommand struct {
	Add     userAddCommand    `cmd:"" aliases:"set" help:"Create a user, or change the given fields of one."`
	List    userListCommand   `cmd:"" help:"List users."`
	Remove  userRemoveCommand `cmd:"" help:"Delete a user with its tokens and sessions."`
	Options `embed:""`
}

type userAddCommand struct {
	Name     string   `arg:"" help:"User name."`
	Role     *string  `help:"viewer (the default of a new user), operator, ptz_operator or admin."`
	Site     []string `xor:"sites" sep:"none" help:"Limit the user to this site. Repeat it for several."`
	AllSites bool     `xor:"sites" help:"Remove the site limit."`
	PasswordOptions
}

func (c *userAddCommand) Run(ctx context.Context, s *Session) error {
	users, err := s.ListUsers(ctx)
	if err != nil {
		return err
	}
	spec, precondition := api.UserSpec{Role: "viewer"}, apiclient.RequireAbsence()
	if index := slices.IndexFunc(users, func(user api.User) bool {
		return strings.EqualFold(user.Name, c.Name)
	}); index >= 0 {
		spec.Role, spec.Sites = users[index].Role, users[index].Sites
		precondition = apiclient.RequireETag(users[index].ETag)
	}
	formerSites := spec.Sites
	setIfGiven(&spec.Role, c.Role)
	if c.AllSites || len(c.Site) > 0 {
		spec.Sites = c.Site
	}
	if spec.Password, err = c.readPassword(ctx); err != nil {
		return err
	}
	user, err := s.PutUserIf(ctx, precondition, c.Name, spec)
	if err != nil {
		return err
	}
	if len(user.PendingCells) > 0 {
		notePendingCells(ctx, s)
	}
	if !user.HasPassword {
		printNote("%s has no password: set one with --password-stdin, or run `faircam token create NAME --user %[1]s`.",
			user.Name)
	}
	if !includesSites(formerSites, user.Sites) {
		printNarrowerTokens(ctx, s, user)
	}
	return s.printResult(user, "%s has role %s at %s.", user.Name, user.Role, formatSites(user.Sites))
}

// includesSites reports whether granted has all of required. An empty list means every site.
func includesSites(granted, required []string) bool {
	return len(granted) == 0 ||
		len(required) > 0 && !slices.ContainsFunc(required, func(site string) bool { return !slices.Contains(granted, site) })
}

// printNarrowerTokens names the tokens of user that lack one of its sites, because a token never gains a site.
func printNarrowerTokens(ctx context.Context, s *Session, user api.User) {
	tokens, err := s.ListTokens(ctx)
	if err != nil { // The user is changed, so the command has succeeded.
		printNote("The tokens of %s keep their sites: see `faircam token list`.", user.Name)
	}
	for _, token := range tokens {
		if token.Owner == user.Name && !includesSites(token.Sites, user.Sites) {
			printNote("Token %s (%s) stays limited to %s: replace it with `faircam token create` if it needs the other sites.",
				token.ID, token.Name, formatSites(token.Sites))
		}
	}
}

// Validate is called by kong.
func (c *userAddCommand) Validate() error { return checkSites(c.Site) }

// checkSites stops an empty shell variable from granting every site.
func checkSites(sites []string) error {
	if slices.ContainsFunc(sites, func(site string) bool { return strings.TrimSpace(site) == "" }) {
		return errors.New("--site is empty: name a site, or omit the flag")
	}
	return nil
}

func formatSites(sites []string) string { return cmp.Or(formatValue(sites), "all sites") }

type userListCommand struct{}

func (*userListCommand) Run(ctx context.Context, s *Session) error {
	users, err := s.ListUsers(ctx)
	if err != nil {
		return err
	}
	return printList(s, users, "NAME ROLE HAS_PASSWORD SITES", func(user api.User) []any {
		return []any{user.Name, user.Role, user.HasPassword, formatSites(user.Sites)}
	})
}

type userRemoveCommand struct {
	Name string `arg:"" help:"User name."`
}

func (c *userRemoveCommand) Run(ctx context.Context, s *Session) error {
	if err := s.DeleteUser(ctx, c.Name); err != nil {
		return err
	}
	notePendingCells(ctx, s)
	return s.printResult(removal{c.Name}, "Deleted %s with its tokens and sessions.", c.Name)
}

// TokenCommand is `faircam token`.
type TokenCommand struct {
	Create  tokenCreateCommand `cmd:"" aliases:"add" help:"Print a new API token. It cannot be read again."`
	List    tokenListCommand   `cmd:"" help:"List tokens, without their secrets."`
	Revoke  tokenRevokeCommand `cmd:"" help:"End a token's access."`
	Options `embed:""`
}

type tokenCreateCommand struct {
	Name     string   `arg:"" help:"What the token is for."`
	User     string   `help:"The token acts as this user and ends with it. Without it, the token ends with the user who creates it."`
	Role     string   `help:"viewer, operator, ptz_operator or admin. Default: the user's."`
	Site     []string `sep:"none" help:"Limit the token to this site. Repeat it for several. Default: the user's present sites, without later additions."`
	Lifetime Duration `placeholder:"DURATION" help:"Such as 90d. Default: the token does not expire."`
}

// Validate is called by kong.
func (c *tokenCreateCommand) Validate() error { return checkSites(c.Site) }

func (c *tokenCreateCommand) Run(ctx context.Context, s *Session) error {
	token, err := s.CreateToken(ctx, api.TokenRequest{
		Name: c.Name, User: c.User, Role: c.Role, Sites: c.Site, TTLSeconds: int64(math.Ceil(c.Lifetime.Seconds())),
	})
	if err != nil {
		return err
	}
	printNote("Token %s has role %s at %s.", token.ID, token.Role, formatSites(token.Sites))
	return s.printResult(token, "%s", token.Token)
}

type tokenListCommand struct{}

func (*tokenListCommand) Run(ctx context.Context, s *Session) error {
	tokens, err := s.ListTokens(ctx)
	if err != nil {
		return err
	}
	return printList(s, tokens, "ID NAME USER OWNER ROLE EXPIRES SITES", func(token api.Token) []any {
		access := cmp.Or(token.CurrentAccess, &api.Access{Role: token.Role, Sites: token.Sites})
		return []any{token.ID, token.Name, token.User, token.Owner, access.Role, token.ExpiresAt, formatSites(access.Sites)}
	})
}

type tokenRevokeCommand struct {
	ID string `arg:"" help:"Token ID from 'faircam token list'."`
}

func (c *tokenRevokeCommand) Run(ctx context.Context, s *Session) error {
	if err := s.RevokeToken(ctx, c.ID); err != nil {
		return err
	}
	return s.printResult(removal{c.ID}, "Revoked token %s.", c.ID)
}

// AuditCommand is `faircam audit`.
type AuditCommand struct {
	EventSearch
	User    string `help:"Only this user's entries."`
	Site    string `help:"Only the entries of this site's cameras."`
	Action  string `help:"Only this operation, such as export_evidence."`
	Options `embed:""`
}

// Run lists who viewed, exported or changed what.
func (c *AuditCommand) Run(ctx context.Context, s *Session) error {
	entries, err := listNewest[api.AuditEntry](ctx, s, "/audit", c.EventSearch,
		map[string]string{"user": c.User, "action": c.Action, "site": c.Site})
	if err != nil {
		return err
	}
	return printList(s, entries, "TIME USER ADDRESS ACTION STATUS TARGET DETAIL", func(entry api.AuditEntry) []any {
		user := entry.User
		if strings.HasPrefix(entry.Gateway, entry.Cell+"/") { // A cell could give its entry the name of a user of the hub.
			user = "[" + entry.Cell + "] " + user
		}
		return []any{
			entry.Time, user, entry.Address, entry.Action, entry.Status,
			entry.Object, entry.Detail,
		}
	})
}
