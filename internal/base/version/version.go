// Package version names the running build.
package version

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
)

// release is set by the linker in release builds.
var release string

// Get returns the release, or else the module version that `go install` and `go build` record.
var Get = sync.OnceValue(func() string {
	if release != "" {
		return release
	}
	if info, found := debug.ReadBuildInfo(); found && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "development"
})

// IsOlder compares the MAJOR.MINOR.PATCH of two results of Get. It is false unless both have one.
func IsOlder(first, second string) bool {
	var numbers [2][3]uint64
	for index, text := range []string{first, second} {
		parsed := &numbers[index]
		if _, err := fmt.Sscanf(strings.TrimPrefix(text, "v"), "%d.%d.%d", &parsed[0], &parsed[1], &parsed[2]); err != nil {
			return false
		}
	}
	return slices.Compare(numbers[0][:], numbers[1][:]) < 0
}
