package auth

import (
	"context"
	"fmt"
	"slices"
)

// MaxGroupCount is the largest number of groups.
const MaxGroupCount = 2000

// Group is the access of the members of one group of the identity provider.
type Group struct {
	Name string
	Grant
}

// ListGroups returns every group, ordered by name.
func (s *Service) ListGroups() []Group { return listDocuments[Group](s.documents, groupKind) }

// PutGroup creates or replaces a group. Its members' sessions get the new access with their next request.
func (s *Service) PutGroup(ctx context.Context, group Group) error {
	revision := s.getVersion(groupKind, group.Name).Revision
	if revision == 0 {
		if err := s.checkCount(groupKind, MaxGroupCount); err != nil {
			return err
		}
	}
	return storeDocument(ctx, s.documents, groupKind, group.Name, group, revision)
}

// DeleteGroup deletes a group.
func (s *Service) DeleteGroup(ctx context.Context, name string) error {
	if s.getVersion(groupKind, name).Revision == 0 {
		return fmt.Errorf("group %q: %w", name, ErrNotFound)
	}
	return s.deleteDocument(ctx, groupKind, name)
}

// combineGroups returns the highest role of the named groups, on the sites of those that have it. A Grant has one role,
// so the sites of a lower role would gain access that no group gives. The role is empty without any group.
func (s *Service) combineGroups(names []string) (combined Grant) {
	for _, name := range names {
		switch group, _, found := loadDocument[Group](s.documents, groupKind, name); {
		case !found || !group.Role.Includes(RoleViewer):
		case !combined.Role.Includes(group.Role):
			combined = group.Grant
		case combined.Role != group.Role || combined.HasAllSites():
		case group.HasAllSites():
			combined.Sites = nil
		default:
			combined.Sites = append(combined.Sites, group.Sites...)
		}
	}
	slices.Sort(combined.Sites)
	combined.Sites = slices.Compact(combined.Sites)
	return combined
}
