package controlclient

import "github.com/faircam/faircam/internal/cluster"

// HasClusterVersion reports whether the formats, fields and messages of version may be used. Once true, it stays true,
// also across a restart without control and a restore.
func (v *view) HasClusterVersion(version int) bool {
	return v.GetSettings().HasClusterVersion(version)
}

// RequireClusterVersion returns an ErrConflict that names feature, unless the cluster has version.
func (v *view) RequireClusterVersion(version int, feature string) error {
	if err := CheckClusterVersion(v.GetSettings(), version, feature); err != nil {
		return err
	}
	return nil
}

// CheckClusterVersion is RequireClusterVersion for settings.
func CheckClusterVersion(settings cluster.Settings, version int, feature string) *Error {
	if settings.HasClusterVersion(version) {
		return nil
	}
	return ErrConflict.WithMessage("%s needs cluster version %d and the cluster has %d: upgrade or decommission the nodes "+
		"that `faircam status` names", feature, version, settings.GetClusterVersion())
}

// CheckFieldVersions refuses value if cluster.FindNewerField finds a field in it.
func CheckFieldVersions(settings cluster.Settings, value any) *Error {
	name, version := cluster.FindNewerField(value, settings.GetClusterVersion())
	return CheckClusterVersion(settings, version, name)
}

// CheckSpecFormat is CheckFieldVersions for requested. A gateway must call it, because an older leader drops such a field.
func (v *view) CheckSpecFormat(requested *cluster.CameraSpec) *Error {
	if requested.Detector == cluster.DetectorNone {
		if err := CheckClusterVersion(v.GetSettings(), cluster.FormatVersion3, "detector none"); err != nil {
			return err
		}
	}
	return CheckFieldVersions(v.GetSettings(), requested)
}
