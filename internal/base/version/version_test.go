package version

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyTheThreeNumbersOrderReleases(t *testing.T) {
	for releases, expected := range map[[2]string]bool{
		{"1.9.0", "v1.10.0"}: true, {"0.0.20270101000000", "0.0.20270102000000"}: true, {"1.10.0", "1.9.0"}: false,
		{"1.2.0-5-gabcdef", "1.2.0"}: false, {"development", "1.2.0"}: false, {"1.2.0", ""}: false,
	} {
		assert.Equal(t, expected, IsOlder(releases[0], releases[1]), releases)
	}
}
