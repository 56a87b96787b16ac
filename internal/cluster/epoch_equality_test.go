package cluster

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"
)

// A field that isEqual omits would neither be stored nor reach a view when it changes.
func TestEveryFieldOfAnEpochAffectsEquality(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for index := range reflect.TypeFor[Epoch]().NumField() {
		changed := []Epoch{{}, {}}
		for field := reflect.ValueOf(&changed[1]).Elem().Field(index); field.IsZero(); {
			value, _ := quick.Value(field.Type(), random)
			field.Set(value)
		}
		require.Equal(t, 1, CountEqualEpochs([]Epoch{{}, {}}, changed), reflect.TypeFor[Epoch]().Field(index).Name)
		require.Equal(t, 2, CountEqualEpochs(changed, changed))
	}
}
