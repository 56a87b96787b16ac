//go:build race

package capture

import "runtime"

// The timers of a synctest bubble share one race detector context, so the detector crashes when two
// of them fire on different threads at once (https://go.dev/issue/78156).
func init() { runtime.GOMAXPROCS(1) }
