package framematch

import (
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

// buildSignatures returns one frame per second for each letter of content. Capital letters are keyframes.
func buildSignatures(content string, startSeconds int) (signatures []Signature) {
	for index, letter := range content {
		signatures = append(signatures, Signature{
			clock.Time(startSeconds+index) * clock.Time(time.Second), uint64(letter), unicode.IsUpper(letter),
		})
	}
	return signatures
}

func TestFindCommonFrames(t *testing.T) {
	for name, test := range map[string]struct {
		recorded, session           string
		startSeconds, expectedCount int
	}{
		"common keyframe":            {"AbcDefGh", "GhiJ", 12, 2},
		"session starts in a GOP":    {"AbcDefGh", "ef", 12, 2},
		"gap in the session":         {"AbcDefGh", "AbGh", 12, 4},
		"static scene, recorded GOP": {"AxyBxyCx", "CxyD", 12, 2},
		"static scene, new GOP":      {"AxyBxyCx", "yDxy", 12, 0},
		"scene that becomes static":  {"AbcDxy", "Gxy", 12, 0},
		"constant picture":           {"AxyAxy", "Axy", 12, 0},
		"single keyframe":            {"Axy", "Axy", 12, 0},
		"looped video":               {"AbCdAbCd", "Ab", 12, 0},
		"above MaxCommonOffset":      {"AbcDef", "Def", 19, 0},
	} {
		require.Len(t, FindCommonFrames(buildSignatures(test.recorded, 0), buildSignatures(test.session, test.startSeconds)),
			test.expectedCount, name)
	}
}
