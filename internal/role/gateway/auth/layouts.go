package auth

import "context"

// Layout is a named list of cameras for the console's video wall.
type Layout struct {
	Name    string
	Cameras []string
}

// GetLayouts returns the layouts of principal, and the revision for PutLayouts.
func (s *Service) GetLayouts(principal Principal) ([]Layout, int64) {
	layouts, revision, _ := loadDocument[[]Layout](s.documents, layoutsKind, getLayoutsKey(principal))
	return layouts, revision
}

// PutLayouts replaces the layouts of principal unless they have changed since expectedRevision.
func (s *Service) PutLayouts(ctx context.Context, principal Principal, layouts []Layout, expectedRevision int64) error {
	return storeDocument(ctx, s.documents, layoutsKind, getLayoutsKey(principal), layouts, expectedRevision)
}

func getLayoutsKey(principal Principal) string {
	if principal.User != "" {
		return principal.User
	}
	return tokenNamePrefix + principal.GetTokenID()
}
