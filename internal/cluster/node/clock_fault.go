package node

import (
	"os"
	"path/filepath"
	"time"
)

// ClockFault is the fault that skews a node's wall clock. Its parameters are ClockFaultParameters.
const ClockFault = "clock"

// ClockSkewFileName is the file in a node's data directory that has the skew as a duration.
const ClockSkewFileName = "injected-clock-skew"

// ClockFaultParameters steps the wall clock to the true time plus Skew. Like a real skew, it persists
// across restarts of the node.
type ClockFaultParameters struct {
	Skew time.Duration `cbor:"Skew"`
}

// registerClockFault applies the persisted skew and makes ClockFault injectable.
func registerClockFault(env *Env) {
	if !env.Config.EnableFaultInjection {
		return
	}
	path := filepath.Join(env.Config.DataDir, ClockSkewFileName)
	if text, err := os.ReadFile(path); err == nil {
		skew, _ := time.ParseDuration(string(text))
		env.Clock.SetWallSkew(skew)
		env.Clock.AssumeWallOffset(0)
	}
	RegisterFault(env, ClockFault, func(parameters ClockFaultParameters) error {
		env.Clock.SetWallSkew(parameters.Skew)
		return os.WriteFile(path, []byte(parameters.Skew.String()), 0o600)
	})
}
