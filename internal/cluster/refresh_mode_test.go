package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyACameraFromBeforeTheFieldHasAnUndeclaredRefreshMode(t *testing.T) {
	for admissionVersion, defaultMode := range map[int]RefreshMode{0: RefreshUndeclared, FormatVersion3: RefreshByKeyframes} {
		for declared, expected := range map[*bool]RefreshMode{nil: defaultMode, new(true): RefreshByIntraBlocks, new(false): RefreshByKeyframes} {
			camera := Camera{AdmissionVersion: admissionVersion, Spec: CameraSpec{IntraRefresh: declared}}
			require.Equal(t, expected, camera.GetRefreshMode())
		}
	}
}
