package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/enrollment"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/capture"
	"github.com/faircam/faircam/internal/role/control"
	"github.com/faircam/faircam/internal/role/detect"
	"github.com/faircam/faircam/internal/role/gateway"
	"github.com/faircam/faircam/internal/role/record"
	"github.com/faircam/faircam/internal/simulation/synthetic"
	"github.com/faircam/faircam/internal/simulation/workload"
)

type nodeCommand struct {
	Config  kong.ConfigFlag   `placeholder:"FILE" help:"YAML file whose keys are these flags' names. Flags and environment variables override it."`
	With    []string          `type:"existingfile" placeholder:"FILE" help:"--config files of a record and a detect node to run in this capture node's process. That saves CPU, and the nodes stop and fail together."`
	Common  node.Config       `embed:""`
	Control control.Config    `embed:"" group:"Control"`
	Join    enrollment.Config `embed:"" group:"Control"`
	Capture capture.Config    `embed:"" group:"Capture"`
	Record  record.Config     `embed:"" group:"Record"`
	Detect  detect.Config     `embed:"" group:"Detect"`
	Gateway gateway.Config    `embed:"" group:"Gateway"`
}

type roleFunction = func(context.Context, *node.Env) error

func bindConfig[Config any](run func(context.Context, *node.Env, Config) error, config Config) roleFunction {
	return func(ctx context.Context, env *node.Env) error { return run(ctx, env, config) }
}

func (c *nodeCommand) Run(ctx context.Context) error {
	var hosted []node.Spec
	for _, path := range c.With {
		parsed := &commandLine{}
		if _, err := kong.Must(parsed, buildParserOptions(ctx)...).Parse([]string{"node", "--config", path}); err != nil {
			return fmt.Errorf("--with %s: %w", path, err)
		}
		hosted = append(hosted, parsed.Node.buildSpec())
	}
	return node.Run(ctx, c.buildSpec(), hosted...)
}

func (c *nodeCommand) buildSpec() node.Spec {
	c.Common.Work = workload.NewRunner(c.Common.CostScale, c.Common.WorkCalibration)
	c.Detect.Synthetic = synthetic.NewDetector(c.Common.Work)
	roles := map[cluster.Role]roleFunction{
		cluster.RoleControl: c.runControl,
		cluster.RoleCapture: bindConfig(capture.Run, c.Capture),
		cluster.RoleRecord:  bindConfig(record.Run, c.Record),
		cluster.RoleDetect:  bindConfig(detect.Run, c.Detect),
		cluster.RoleGateway: bindConfig(gateway.Run, c.Gateway),
	}
	return node.Spec{Config: c.Common, RunRole: roles[c.Common.Role]}
}

func (c *nodeCommand) runControl(ctx context.Context, env *node.Env) error {
	stopJoinServer, err := enrollment.StartServer(env, c.Join)
	if err != nil {
		return err
	}
	defer stopJoinServer()
	return control.Run(ctx, env, c.Control)
}

// addNodeEnvironmentVariables lets FAIRCAM_DATA_DIR set --data-dir, and so on for each flag of node.
func addNodeEnvironmentVariables(parser *kong.Kong) error {
	for _, command := range parser.Model.Children {
		if command.Name != "node" {
			continue
		}
		for _, flag := range command.Flags {
			flag.Envs = append(flag.Envs, "FAIRCAM_"+strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_")))
			flag.Tag.Envs = flag.Envs
		}
	}
	return nil
}
