package api

import "time"

// SignIn is the body of POST /session. It has Token, or Authorization, or Username and Password.
type SignIn struct {
	Username      string             `json:"username,omitempty" maxLength:"128"`
	Password      string             `json:"password,omitempty" maxLength:"1024"`
	Token         string             `json:"token,omitempty" maxLength:"1024"`
	Authorization *AuthorizationCode `json:"authorization,omitempty"`
}

// Session describes the caller.
type Session struct {
	Name           string   `json:"name" doc:"The caller's name in the audit log."`
	User           string   `json:"user,omitempty" doc:"Absent for a token that belongs to no user."`
	Role           string   `json:"role" enum:"viewer,operator,ptz_operator,admin"`
	Sites          []string `json:"sites" doc:"An empty list means every site."`
	IsSingleSignOn bool     `json:"single_sign_on,omitempty"`
}

// PasswordChange is the body of PUT /session/password.
type PasswordChange struct {
	CurrentPassword string `json:"current_password" maxLength:"1024"`
	NewPassword     string `json:"new_password" minLength:"8" maxLength:"1024"`
}

// UserSpec is the body of PUT /users/{name}.
type UserSpec struct {
	Role     string   `json:"role" enum:"viewer,operator,ptz_operator,admin"`
	Sites    []string `json:"sites,omitempty" maxItems:"250" doc:"Without sites, the user has every site."`
	Password *string  `json:"password,omitempty" maxLength:"1024" doc:"At least 8 characters. Omit it to keep the current one. An empty one allows tokens only."`
}

// User is a person or a service account.
type User struct {
	Name           string    `json:"name"`
	Role           string    `json:"role"`
	Sites          []string  `json:"sites" doc:"An empty list means every site."`
	HasPassword    bool      `json:"has_password"`
	IsSingleSignOn bool      `json:"single_sign_on,omitempty" doc:"The user has the role and sites of its groups, or the role none."`
	Groups         []string  `json:"groups,omitempty"`
	ManagedByHub   bool      `json:"managed_by_hub,omitempty" doc:"In a cell, the user is a copy of the hub's."`
	PendingCells   []string  `json:"pending_cells,omitempty" doc:"In a hub's reply to a change, the cells in which the user's former access lasts until their next contact."`
	CreatedAt      time.Time `json:"created_at"`
	ETag           string    `json:"etag" doc:"The value for If-Match."`
}

// Layout is a named list of cameras for the console's video wall.
type Layout struct {
	Name    string   `json:"name" maxLength:"64"`
	Cameras []string `json:"cameras" maxItems:"500"`
}

// TokenRequest is the body of POST /tokens.
type TokenRequest struct {
	Name       string   `json:"name" minLength:"1" maxLength:"128" doc:"What the token is for."`
	User       string   `json:"user,omitempty" maxLength:"128" doc:"The token acts as this user and never has more access."`
	Role       string   `json:"role,omitempty" enum:"viewer,operator,ptz_operator,admin" doc:"Default: the user's. Required without user."`
	Sites      []string `json:"sites,omitempty" maxItems:"250" doc:"Default: those that the user has now, or every site without user. A site that the user gets later is not added."`
	TTLSeconds int64    `json:"ttl_seconds,omitempty" minimum:"1" maximum:"315360000" doc:"Default: the token does not expire."`
}

// Token describes an API token.
type Token struct {
	ID        string     `json:"id"`
	Name      string     `json:"name"`
	User      string     `json:"user,omitempty"`
	Role      string     `json:"role"`
	Sites     []string   `json:"sites" doc:"An empty list means every site."`
	Owner     string     `json:"owner,omitempty" doc:"The token ends with this user and never has more access: user, or else the user who created it."`
	CreatedBy string     `json:"created_by"`
	CreatedAt time.Time  `json:"created_at"`
	ExpiresAt *time.Time `json:"expires_at"`
	Token     string     `json:"token,omitempty" doc:"The secret. Only the reply to POST /tokens has it."`

	CurrentAccess *Access `json:"current_access,omitempty" doc:"role and sites, limited to what the owner has now. Its role is none if the token does not work now."`
}

// Access is a role on a list of sites.
type Access struct {
	Role  string   `json:"role"`
	Sites []string `json:"sites" doc:"An empty list means every site."`
}
