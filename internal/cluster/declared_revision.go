package cluster

import "cmp"

// UndeclaredRevision is the DeclaredRevision or StateRevision of an object that no admin has changed.
const UndeclaredRevision int64 = -1

// GetDeclaredRevision returns DeclaredRevision, or an upper bound if an earlier release has dropped it.
func (c *Camera) GetDeclaredRevision() int64 {
	return cmp.Or(c.DeclaredRevision, c.Revision, UndeclaredRevision)
}

// GetStateRevision returns StateRevision, or an upper bound if an earlier release has dropped it.
func (n Node) GetStateRevision() int64 {
	return cmp.Or(n.StateRevision, n.Revision, UndeclaredRevision)
}
