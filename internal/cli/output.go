package cli

import (
	"context"
	"net/url"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

// OutputCommand is `faircam output`.
type OutputCommand struct {
	Add      outputAddCommand      `cmd:"" aliases:"set" help:"Send events to a webhook or an MQTT broker, or change the given fields of an output."`
	List     outputListCommand     `cmd:"" help:"List outputs with the state of their deliveries."`
	Test     outputTestCommand     `cmd:"" help:"Send one test message."`
	Refusals outputRefusalsCommand `cmd:"" help:"List the events that the receiver refused."`
	Retry    outputRetryCommand    `cmd:"" help:"Send the refused events again, and end the delays that the receiver has requested."`
	Dismiss  outputDismissCommand  `cmd:"" help:"Give up the refused events, or those that are being retried."`
	Remove   outputRemoveCommand   `cmd:"" help:"Delete an output with its undelivered events."`
	Options  `embed:""`
}

// OutputArgument names one output.
type OutputArgument struct {
	Name string `arg:"" help:"Output name."`
}

type outputAddCommand struct {
	OutputArgument
	Receiver string   `arg:"" help:"http(s)://HOST/PATH of a webhook, or mqtt(s)://HOST:PORT/TOPIC_PREFIX of a broker."`
	Type     []string `help:"Event types, from alert, alert_update, escalation, gap and health. Default: alert."`
	Site     []string `xor:"sites" sep:"none" help:"Only this site's events. Repeat it for several."`
	AllSites bool     `xor:"sites" help:"Remove the site limit."`
	Username *string  `help:"For the broker, or for HTTP Basic authentication."`
	PasswordOptions
	Secret     string               `env:"FAIRCAM_WEBHOOK_SECRET" help:"Signing secret of a webhook. Default: a new one, printed once."`
	ReceiverCA kong.FileContentFlag `name:"receiver-ca" placeholder:"FILE" help:"PEM certificates with which to verify the receiver. Default: the system's."`
}

func (c *outputAddCommand) Run(ctx context.Context, s *Session) error {
	outputs, err := s.ListOutputs(ctx)
	if err != nil {
		return err
	}
	spec, precondition := api.OutputSpec{}, apiclient.RequireAbsence()
	if index := slices.IndexFunc(outputs, func(output api.Output) bool { return output.Name == c.Name }); index >= 0 {
		spec, precondition = outputs[index].OutputSpec, apiclient.RequireETag(outputs[index].ETag)
	}
	if spec.Password, err = c.readPassword(ctx); err != nil {
		return err
	}
	previousURL := spec.URL
	spec.URL, spec.Secret = c.Receiver, c.Secret
	setIfGiven(&spec.Username, c.Username)
	if len(c.Type) > 0 {
		spec.Types = c.Type
	}
	if len(c.Site) > 0 || c.AllSites {
		spec.Sites = c.Site
	}
	if len(c.ReceiverCA) > 0 {
		spec.CACertificate = string(c.ReceiverCA)
	}
	warnAboutUnknownSites(ctx, s, c.Site)
	output, err := s.PutOutputIf(ctx, precondition, c.Name, spec)
	if err != nil {
		return err
	}
	if previousURL != "" && output.Username != "" && spec.Password == nil && !strings.Contains(c.Receiver, "@") &&
		getServerURL(previousURL) != getServerURL(output.URL) {
		printNote("The output has no password now, because a stored one never goes to another server. Give it with --password-stdin.")
	}
	if output.Secret != "" {
		return s.printResult(output, "Saved %s. Its signing secret is not shown again: %s", c.Name, output.Secret)
	}
	return s.printResult(output, "Saved %s.", c.Name)
}

// getServerURL returns the scheme and the host of a URL that a gateway has validated.
func getServerURL(receiverURL string) string {
	parsed, err := url.Parse(receiverURL)
	if err != nil {
		return ""
	}
	return parsed.Scheme + "://" + parsed.Host
}

// warnAboutUnknownSites does not refuse, because a site's cameras may be admitted later.
func warnAboutUnknownSites(ctx context.Context, s *Session, sites []string) {
	coverage, err := s.GetCoverage(ctx)
	for _, site := range sites {
		if err == nil && !slices.ContainsFunc(coverage.Sites, func(known api.SiteCoverage) bool {
			return known.Site == site
		}) {
			printNote("No camera has site %q yet. Sites are compared exactly.", site)
		}
	}
}

type outputListCommand struct{}

func (*outputListCommand) Run(ctx context.Context, s *Session) error {
	outputs, err := s.ListOutputs(ctx)
	if err != nil {
		return err
	}
	return printList(s, outputs, "NAME URL TYPES SITES GATEWAY DELIVERED PENDING REFUSED STATE",
		func(output api.Output) []any {
			state := joinNonEmpty("ok", output.Protocol)
			if output.RefusedCount > 0 {
				state = "REFUSED events: see faircam output refusals"
			}
			if output.FailingSince != nil {
				state = "FAILING since " + formatValue(output.FailingSince) + ": " + output.LastError
			}
			return []any{
				output.Name, output.URL, output.Types, formatSites(output.Sites), output.Gateway, output.DeliveredCount,
				output.PendingCount, output.RefusedCount, state,
			}
		})
}

type outputTestCommand struct{ OutputArgument }

func (c *outputTestCommand) Run(ctx context.Context, s *Session) error {
	if err := s.TestOutput(ctx, c.Name); err != nil {
		return err
	}
	return s.printResult(map[string]bool{"delivered": true}, "%s accepted the test message.", c.Name)
}

type outputRemoveCommand struct{ OutputArgument }

func (c *outputRemoveCommand) Run(ctx context.Context, s *Session) error {
	if err := s.DeleteOutput(ctx, c.Name); err != nil {
		return err
	}
	return s.printResult(removal{c.Name}, "Deleted %s.", c.Name)
}

type outputRefusalsCommand struct{ OutputArgument }

func (c *outputRefusalsCommand) Run(ctx context.Context, s *Session) error {
	refusals, err := s.ListOutputRefusals(ctx, c.Name)
	if err != nil {
		return err
	}
	return printList(s, refusals, "REFUSED_AT TYPE CAMERA EVENT_TIME ERROR", func(refusal api.OutputRefusal) []any {
		return []any{refusal.RefusedAt, refusal.Type, refusal.Camera, refusal.EventTime, refusal.Error}
	})
}

type outputRetryCommand struct{ OutputArgument }

func (c *outputRetryCommand) Run(ctx context.Context, s *Session) error {
	if err := s.RetryOutputRefusals(ctx, c.Name); err != nil {
		return err
	}
	return s.printResult(map[string]string{"retrying": c.Name}, "The events that %s refused are being sent again.", c.Name)
}

type outputDismissCommand struct {
	OutputArgument
	Retries bool `help:"Instead give up the events that have been retried for over a minute."`
}

func (c *outputDismissCommand) Run(ctx context.Context, s *Session) error {
	dismiss, message := s.DismissOutputRefusals, "Dismissed the events that %s refused."
	if c.Retries {
		dismiss, message = s.DismissOutputRetries, "Dismissed any events that %s has not accepted for over a minute."
	}
	if err := dismiss(ctx, c.Name); err != nil {
		return err
	}
	return s.printResult(map[string]string{"dismissed": c.Name}, message, c.Name)
}
