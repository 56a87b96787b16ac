// Package detect is the role that analyzes sampled frames in batches.
package detect

import (
	"context"
	"errors"

	"github.com/faircam/faircam/internal/detection"
	"github.com/faircam/faircam/internal/node"
	"github.com/faircam/faircam/internal/workload"
)

// Config holds the detect role's flags.
type Config struct {
	Workers        int `help:"Detection workers. Default: one per core."`
	DetectorConfig `embed:""`
}

type syntheticDetector struct {
	detection.Detector
	work *workload.Runner
}

// Run serves detection requests until ctx ends.
func Run(context.Context, *node.Env, Config) error { return errors.ErrUnsupported }
