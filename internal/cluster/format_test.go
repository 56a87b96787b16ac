package cluster

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFindNewerFieldNamesOnlyNonZeroFieldsAboveTheClusterVersion(t *testing.T) {
	type options struct {
		Old     int
		Regions []int `since:"3" api:"regions"`
	}
	type spec struct {
		IsMarked bool `since:"3" api:"marked"`
		Options  *options
		Zones    []options
	}
	for expected, value := range map[string]spec{
		"":        {Zones: []options{{Old: 1, Regions: []int{}}}},
		"marked":  {IsMarked: true},
		"regions": {Options: &options{}, Zones: []options{{Regions: []int{0}}, {}}},
	} {
		name, _ := FindNewerField(&value, FormatVersion2)
		assert.Equal(t, expected, name)
		name, _ = FindNewerField(&value, FormatVersion3)
		assert.Empty(t, name)
	}
}
