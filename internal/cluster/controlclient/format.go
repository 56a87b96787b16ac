package controlclient

import (
	"iter"
	"maps"
	"reflect"

	"github.com/faircam/faircam/internal/cluster"
)

// CheckFormatVersion refuses change, which needs version, if cluster.ListOutdatedNodes returns any of nodes.
func CheckFormatVersion(nodes iter.Seq[cluster.Node], change string, version int, roles ...cluster.Role) *Error {
	names := cluster.ListOutdatedNodes(nodes, version, roles...)
	if len(names) == 0 {
		return nil
	}
	return ErrConflict.WithMessage("%s needs format version %d, which node %q (1 of %d) is not known to have: finish the "+
		"upgrade, or decommission that node", change, version, names[0], len(names))
}

// CheckSpecFormat refuses a new value in a field that a node of the first release would drop or ignore. A gateway must
// call it, because such a node may be the leader.
func (c *Client) CheckSpecFormat(stored, requested *cluster.CameraSpec) *Error {
	var field string
	switch {
	case len(requested.ZoneSettings) > 0 && !reflect.DeepEqual(requested.ZoneSettings, stored.ZoneSettings):
		field = "zone_settings"
	case requested.Detection.MaxObjectArea != 0 && requested.Detection.MaxObjectArea != stored.Detection.MaxObjectArea:
		field = "max_object_area"
	default:
		return nil
	}
	c.view.mutex.RLock()
	defer c.view.mutex.RUnlock()
	return CheckFormatVersion(maps.Values(c.view.nodes), field, cluster.FormatVersion1, cluster.RoleControl,
		cluster.RoleCapture, cluster.RoleGateway)
}
