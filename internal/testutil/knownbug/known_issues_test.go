package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	entryPattern = regexp.MustCompile("(?m)^\\| `([a-z0-9-]+)` \\|")
	callPattern  = regexp.MustCompile(`(?:knownbug\.ExpectFailure\([\w.]+,|expectFailure\()\s*["']([a-z0-9-]+)`)
)

func findNames(pattern *regexp.Regexp, text []byte) (names []string) {
	for _, match := range pattern.FindAllSubmatch(text, -1) {
		names = append(names, string(match[1]))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestKnownIssuesAreExactlyTheExpectedFailures(t *testing.T) {
	repository := os.DirFS("../../..")
	var testSources []byte
	for _, directory := range []string{"cmd", "deploy", "internal", "scenarios", "test", "web/e2e", "web/src"} {
		require.NoError(t, fs.WalkDir(repository, directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") && !strings.HasSuffix(path, ".test.ts") {
				return err
			}
			source, err := fs.ReadFile(repository, path)
			testSources = append(testSources, source...)
			return err
		}))
	}
	knownIssues, err := fs.ReadFile(repository, "docs/known-issues.md")
	require.NoError(t, err)
	require.ElementsMatch(t, findNames(callPattern, testSources), findNames(entryPattern, knownIssues))
}
