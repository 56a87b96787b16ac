package hub

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNoticesNameOnlyWhatIsKnown(t *testing.T) {
	t.Parallel()
	for summary, expected := range map[*cellSummary][]string{
		{}: nil, {release: "1.3.0", machineCount: 3}: nil, {release: "1.4.0", machineCount: 5}: nil,
		{release: "1.2.9", machineCount: 2}: {"cell_needs_third_machine", "cell_outdated"},
	} {
		var kinds []string
		for _, notice := range listNotices("north", summary, "1.3.0") {
			kinds = append(kinds, notice.Kind)
		}
		assert.Equal(t, expected, kinds, summary.release)
	}
}
