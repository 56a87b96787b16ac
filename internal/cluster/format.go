package cluster

import (
	"reflect"
	"strconv"
)

// A format version numbers the stored formats, fields and messages that a build understands. The cluster version is the
// format version that every node understands. Control stores it, raises it once every registered node has a newer build,
// never lowers it, and refuses the nodes below it. Nothing of a version may be stored, sent or accepted from a user before
// the cluster has that version. A gate names a numbered version, so that raising FormatVersion does not move it.
const (
	// FormatVersion1 is that of release 050efbe.
	FormatVersion1 = 1
	// FormatVersion2 is that of release bb87e2b.
	FormatVersion2 = 2
	// FormatVersion3 adds the stored cluster version, and the fields and messages whose comments or tags name it.
	FormatVersion3 = 3

	// MinFormatVersion is the oldest that can run beside this build.
	MinFormatVersion = FormatVersion2
	// FormatVersion is that of this build.
	FormatVersion = FormatVersion3
)

// GetClusterVersion returns the format version that every node understands.
func (s Settings) GetClusterVersion() int { return max(s.ClusterVersion, MinFormatVersion) }

// HasClusterVersion reports whether the formats, fields and messages of version may be used.
func (s Settings) HasClusterVersion(version int) bool { return s.GetClusterVersion() >= version }

// FindNewerField returns the public name and the format version of a non-zero field of value that clusterVersion lacks, or
// "". It searches nested structs, pointers and slices. A gated field has tags such as `since:"3" api:"intra_refresh"`.
func FindNewerField(value any, clusterVersion int) (name string, version int) {
	if clusterVersion >= FormatVersion {
		return "", 0
	}
	return findNewerField(reflect.ValueOf(value), clusterVersion)
}

func findNewerField(value reflect.Value, clusterVersion int) (name string, version int) {
	switch value.Kind() {
	case reflect.Pointer:
		return findNewerField(value.Elem(), clusterVersion)
	case reflect.Slice:
		for index := 0; index < value.Len() && name == ""; index++ {
			name, version = findNewerField(value.Index(index), clusterVersion)
		}
	case reflect.Struct:
		for index := 0; index < value.NumField() && name == ""; index++ {
			field, tag := value.Field(index), value.Type().Field(index).Tag
			isEmpty := field.IsZero() || field.Kind() == reflect.Slice && field.Len() == 0
			if since, _ := strconv.Atoi(tag.Get("since")); since > clusterVersion && !isEmpty {
				return tag.Get("api"), since
			}
			name, version = findNewerField(field, clusterVersion)
		}
	}
	return name, version
}
