// Command faircam runs the nodes of a faircam cluster and its client tools.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/faircam/faircam/internal/base/version"
	"github.com/faircam/faircam/internal/cli"
	"github.com/faircam/faircam/internal/cli/archive"
	"github.com/faircam/faircam/internal/cli/install"
	"github.com/faircam/faircam/internal/cli/plan"
	"github.com/faircam/faircam/internal/cli/up"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/lab/bench"
	"github.com/faircam/faircam/internal/lab/comparison"
	"github.com/faircam/faircam/internal/role/record"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

type commandLine struct {
	Version  kong.VersionFlag   `help:"Print the version."`
	Up       up.Command         `cmd:"" help:"Start a whole cluster on this machine."`
	Inject   up.InjectCommand   `cmd:"" help:"Raise an intrusion or a fault on a camera of 'faircam up --simulate'."`
	Node     nodeCommand        `cmd:"" help:"Run one role on this machine."`
	Simulate simulator.Command  `cmd:"" help:"Serve simulated RTSP cameras."`
	Bench    bench.Command      `cmd:"" help:"Run a scenario and check the five promises."`
	Compare  comparison.Command `cmd:"" help:"Measure cameras per core and memory beside MediaMTX."`

	Status cli.StatusCommand `cmd:"" group:"Operation" help:"Show the cluster's health, load, storage and repair."`
	Camera cli.CameraCommand `cmd:"" group:"Operation" help:"Add, inspect, probe, import and remove cameras."`
	Model  cli.ModelCommand  `cmd:"" group:"Operation" help:"Set the person model of the inference detector."`
	Site   cli.SiteCommand   `cmd:"" group:"Operation" help:"List sites, and set their time zones and escalation limits."`
	Cell   cli.CellCommand   `cmd:"" group:"Operation" help:"Enroll the clusters of stations at a hub."`
	Alert  cli.AlertCommand  `cmd:"" group:"Operation" aliases:"alerts" help:"List, watch, acknowledge and resolve alerts."`
	Report cli.ReportCommand `cmd:"" group:"Operation" help:"Show availability, response times and false alarms."`
	Output cli.OutputCommand `cmd:"" group:"Operation" help:"Send events to webhooks and MQTT brokers."`
	User   cli.UserCommand   `cmd:"" group:"Operation" help:"Manage users."`
	Group  cli.GroupCommand  `cmd:"" group:"Operation" help:"Give the groups of single sign-on their roles."`
	Token  cli.TokenCommand  `cmd:"" group:"Operation" help:"Manage API tokens."`
	Audit  cli.AuditCommand  `cmd:"" group:"Operation" help:"List who viewed, exported or changed what."`

	Retention cli.RetentionCommand `cmd:"" group:"Storage" help:"Show or change how long video is kept."`
	Clock     cli.ClockCommand     `cmd:"" group:"Storage" help:"Show or confirm a clock step or downtime."`
	Loss      cli.LossCommand      `cmd:"" group:"Storage" help:"List and acknowledge lost video."`
	Disk      record.DiskCommand   `cmd:"" group:"Storage" help:"Prepare a replacement disk, on its machine."`

	Search      cli.SearchCommand      `cmd:"" group:"Evidence" help:"Find when a part of the picture changed or showed a person."`
	Export      cli.ExportCommand      `cmd:"" group:"Evidence" help:"Write an interval of video as an MP4 file with a signed manifest."`
	Verify      cli.VerifyCommand      `cmd:"" group:"Evidence" help:"Check an export against the cluster's public key."`
	EvidenceKey cli.EvidenceKeyCommand `cmd:"" group:"Evidence" help:"Print the cluster's public key."`
	Archive     archive.Command        `cmd:"" group:"Evidence" help:"Keep signed copies of holds, and of the video around alerts, in a directory."`
	Hold        cli.HoldCommand        `cmd:"" group:"Evidence" help:"Keep video past retention."`

	Plan              plan.Command                     `cmd:"" group:"Machines" help:"Print the machines and disks that a number of cameras needs."`
	Init              install.InitCommand              `cmd:"" group:"Machines" help:"Create a cluster on its first machine."`
	Join              install.JoinCommand              `cmd:"" group:"Machines" help:"Add this machine to a cluster."`
	JoinToken         install.TokenCommand             `cmd:"" group:"Machines" help:"Print a new join token, on a control machine."`
	Start             install.StartCommand             `cmd:"" group:"Machines" help:"Start this machine's nodes and wait until they are ready."`
	Stop              install.StopCommand              `cmd:"" group:"Machines" help:"Stop this machine's nodes, which first hand over their work."`
	Drain             cli.DrainCommand                 `cmd:"" group:"Machines" help:"Move the work of a node or a machine away, and wait for it."`
	Undrain           cli.UndrainCommand               `cmd:"" group:"Machines" help:"Let a node or a machine take work again."`
	Decommission      cli.DecommissionCommand          `cmd:"" group:"Machines" help:"Remove a node or a machine, and wait until its video is copied away. Only undrain takes it back."`
	Revoke            cli.RevokeCommand                `cmd:"" group:"Machines" help:"Invalidate the join tokens, or the certificates of a machine."`
	Backup            install.BackupCommand            `cmd:"" group:"Machines" help:"Write the keys and the control state to a file, on a control machine."`
	Restore           install.RestoreCommand           `cmd:"" group:"Machines" help:"Create a new first control machine from a backup."`
	AcceptCredentials install.AcceptCredentialsCommand `cmd:"" group:"Machines" help:"Accept a restored backup's users, tokens and certificates when most record machines are lost, on a control machine."`
	SupportBundle     install.SupportBundleCommand     `cmd:"" group:"Machines" help:"Write the status and this machine's configuration, metrics and logs to a file, without secrets."`
	RecoverQuorum     install.RecoverQuorumCommand     `cmd:"" group:"Machines" help:"Make this control machine the only one, after most control machines are lost for good."`
}

func main() {
	parsed := kong.Parse(&commandLine{}, buildParserOptions(newSignalContext())...)
	parsed.FatalIfErrorf(cli.ExplainError(parsed.Run()))
}

func buildParserOptions(ctx context.Context) []kong.Option {
	return []kong.Option{
		kong.Name("faircam"),
		kong.Description("Records RTSP cameras on two machines each and raises intrusion alerts."),
		kong.Vars{"version": version.Get()},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Configuration(node.LoadConfigFile),
		kong.PostBuild(trimListFlags),
		kong.PostBuild(addNodeEnvironmentVariables),
	}
}

// newSignalContext returns a context that the first SIGINT or SIGTERM ends. Later ones are ignored,
// because wrappers such as `go run` and `timeout` can deliver one signal twice.
func newSignalContext() context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		if <-signals == syscall.SIGINT {
			cancel(node.ErrInterrupted)
		}
		cancel(nil)
	}()
	return ctx
}
