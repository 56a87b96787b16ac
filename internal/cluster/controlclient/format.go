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

// CheckSiteFormat refuses to move an existing camera while a control node of the first release could record no former
// site, or send the camera without it.
func CheckSiteFormat(nodes iter.Seq[cluster.Node], stored, requested *cluster.CameraSpec) *Error {
	if stored.Site == requested.Site {
		return nil
	}
	return CheckFormatVersion(nodes, "a change of site", cluster.FormatVersion1, cluster.RoleControl)
}

// CheckSpecFormat refuses a new value in a field that a node of the first release would drop or ignore. A gateway must
// call it, because such a node may be the leader.
func (c *Client) CheckSpecFormat(stored, requested *cluster.CameraSpec) *Error {
	c.view.mutex.RLock()
	defer c.view.mutex.RUnlock()
	if err := CheckSiteFormat(maps.Values(c.view.nodes), stored, requested); err != nil && stored.MainURL != "" {
		return err
	}
	var field string
	switch {
	case len(requested.ZoneSettings) > 0 && !reflect.DeepEqual(requested.ZoneSettings, stored.ZoneSettings):
		field = "zone_settings"
	case requested.Detection.MaxObjectArea != 0 && requested.Detection.MaxObjectArea != stored.Detection.MaxObjectArea:
		field = "max_object_area"
	default:
		return nil
	}
	return CheckFormatVersion(maps.Values(c.view.nodes), field, cluster.FormatVersion1, cluster.RoleControl,
		cluster.RoleCapture, cluster.RoleGateway)
}
