package api

// IdentityProvider is the reply of GET /session/provider.
type IdentityProvider struct {
	Issuer string `json:"issuer,omitempty" doc:"Absent without single sign-on."`
}

// Authorization is the start of a single sign-on.
type Authorization struct {
	URL          string `json:"url" doc:"Where the browser signs in."`
	State        string `json:"state" doc:"Accept only a redirect that has this state."`
	CodeVerifier string `json:"code_verifier" doc:"Keep it secret, and send it with the code."`
}

// AuthorizationCode is the end of a single sign-on.
type AuthorizationCode struct {
	Code         string `json:"code" minLength:"1" maxLength:"8192"`
	CodeVerifier string `json:"code_verifier" minLength:"43" maxLength:"128"`
	RedirectURI  string `json:"redirect_uri" maxLength:"2000"`
}

// GroupSpec is the body of PUT /groups/{name}.
type GroupSpec struct {
	Role  string   `json:"role" enum:"viewer,operator,ptz_operator,admin"`
	Sites []string `json:"sites,omitempty" maxItems:"250" doc:"Without sites, the group has every site."`
}

// Group is the access of the members of one group of the identity provider.
type Group struct {
	Name  string   `json:"name"`
	Role  string   `json:"role"`
	Sites []string `json:"sites" doc:"An empty list means every site."`
}
