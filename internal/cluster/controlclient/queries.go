package controlclient

import (
	"maps"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/cluster"
)

// GetCamera returns a camera of the view. Its slices and maps are shared and read-only.
func (v *view) GetCamera(id string) (cluster.Camera, bool) {
	camera, exists := v.GetCameraHead(id)
	return *camera.Expand(), exists
}

// GetCameraHead is GetCamera, except that on a gateway the Epochs may be only those that cluster.EpochPacker leaves.
func (v *view) GetCameraHead(id string) (cluster.Camera, bool) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	if camera, ok := v.cameras[id]; ok {
		return *camera, true
	}
	return cluster.Camera{}, false
}

// ListCameras returns the cameras of the view sorted by ID, including removed ones. Each is like a result of GetCameraHead.
func (v *view) ListCameras() []cluster.Camera { return copyCameras(v.ListSharedCameras()) }

// ListSharedCameras is ListCameras without a copy of each camera, which is read-only.
func (v *view) ListSharedCameras() []*cluster.Camera {
	v.mutex.RLock()
	cameras := slices.Collect(maps.Values(v.cameras))
	v.mutex.RUnlock()
	slices.SortFunc(cameras, func(a, b *cluster.Camera) int { return strings.Compare(a.ID, b.ID) })
	return cameras
}

func copyCameras(cameras []*cluster.Camera) []cluster.Camera {
	values := make([]cluster.Camera, len(cameras))
	for index, camera := range cameras {
		values[index] = *camera
	}
	return values
}

// GetNode returns a node of the view, or one that a camera returned by an earlier call refers to.
func (v *view) GetNode(name string) (cluster.Node, bool) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	node, ok := v.nodes[name]
	if !ok {
		node, ok = v.otherNodes[name]
	}
	return node, ok
}

// ListNodes returns the view's nodes of a role sorted by name, without removed ones. The empty role
// selects every role.
func (v *view) ListNodes(role cluster.Role) []cluster.Node {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	var names []string // A node is large, so each is copied once.
	for name, node := range v.nodes {
		if (role == "" || node.Role == role) && node.State != cluster.NodeRemoved {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	nodes := slices.Grow([]cluster.Node(nil), len(names))
	for _, name := range names {
		nodes = append(nodes, v.nodes[name])
	}
	return nodes
}

// HasRemovedNode reports whether the view has a node of role that ListNodes omits.
func (v *view) HasRemovedNode(role cluster.Role) bool {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	for _, node := range v.nodes {
		if node.Role == role && node.State == cluster.NodeRemoved {
			return true
		}
	}
	return false
}

// ListSubset returns the bounded set of record or detect nodes to which this capture node sends new
// work. For other roles of the caller it returns ListNodes(role).
func (c *Client) ListSubset(role cluster.Role) []cluster.Node {
	if c.role != cluster.RoleCapture {
		return c.ListNodes(role)
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	names := slices.Concat(c.subset.RecordNodes, c.subset.DetectNodes)
	slices.Sort(names)
	nodes := make([]cluster.Node, 0, len(names))
	for _, name := range slices.Compact(names) {
		if node, found := c.nodes[name]; found && (role == "" || node.Role == role) && node.State != cluster.NodeRemoved {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GetSettings returns the cluster-wide settings.
func (v *view) GetSettings() cluster.Settings {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.settings
}

// GetRevision returns the revision of the view, which increases with every change.
func (v *view) GetRevision() int64 {
	revision, _ := v.getRevision()
	return revision
}

// GetDocument returns a document from a gateway's view.
func (v *view) GetDocument(kind, key string) (Document, bool) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	document, ok := v.documents[documentKey{kind, key}]
	return document, ok
}

// ListDocuments returns the documents of a kind from a gateway's view, sorted by key.
func (v *view) ListDocuments(kind string) []Document {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	var documents []Document
	for _, document := range v.documents {
		if document.Kind == kind {
			documents = append(documents, document)
		}
	}
	slices.SortFunc(documents, func(a, b Document) int { return strings.Compare(a.Key, b.Key) })
	return documents
}
