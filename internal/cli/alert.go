package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

// AlertCommand is `faircam alert`.
type AlertCommand struct {
	List        alertListCommand        `cmd:"" default:"withargs" help:"List alerts."`
	Watch       alertWatchCommand       `cmd:"" help:"Print each alert as it is raised. With --json, one object per line."`
	Acknowledge alertAcknowledgeCommand `cmd:"" aliases:"ack" help:"Tell the other operators that you handle an alert."`
	Resolve     alertResolveCommand     `cmd:"" help:"Close an alert."`
	Reopen      alertReopenCommand      `cmd:"" help:"Make an alert open again."`
	Annotate    alertAnnotateCommand    `cmd:"" help:"Only add a note."`
	Options     `embed:""`
}

type alertListCommand struct {
	EventSearch
	Site     string `help:"Only this site's alerts."`
	State    string `help:"open, acknowledged, resolved or unresolved."`
	Priority string `help:"normal, high or critical."`
}

func (c *alertListCommand) Run(ctx context.Context, s *Session) error {
	alerts, err := listNewest[api.Alert](ctx, s, "/alerts", c.EventSearch, map[string]string{
		"site": c.Site, "state": c.State, "priority": c.Priority,
	})
	if err != nil {
		return err
	}
	return printList(s, alerts, "CAPTURE_TIME CAMERA SITE PRIORITY STATE ID SAME_AS", func(alert api.Alert) []any {
		return []any{alert.CaptureTime, alert.Camera, alert.Site, alert.Priority, alert.State, alert.ID, alert.SameAs}
	})
}

type alertWatchCommand struct {
	Camera []string `help:"Camera IDs, separated by commas."`
}

func (c *alertWatchCommand) Run(ctx context.Context, s *Session) error {
	for _, id := range c.Camera { // the feed would stay silent for a mistyped ID
		if _, err := s.GetCamera(ctx, id); err != nil {
			return err
		}
	}
	isFailureReported := false
	err := s.StreamAlerts(ctx, apiclient.EventOptions{
		Cameras: c.Camera,
		OnConnect: func() {
			isFailureReported = false
			printNote("Connected to %s.", s.GetURL())
		},
		OnDisconnect: func(err error) {
			if !isFailureReported {
				isFailureReported = true
				printNote("DISCONNECTED, retrying: %v", ExplainError(err))
			}
		},
	}, func(event apiclient.Event) error {
		alert, err := apiclient.DecodeEvent[api.Alert](event)
		if err != nil {
			return err
		}
		line := string(event.Data)
		if !s.asJSON {
			line = formatAlert(alert)
		}
		_, err = fmt.Println(line)
		return err
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func formatAlert(alert api.Alert) string {
	line := fmt.Sprintf("%s  %-8s  %s  %s", formatValue(alert.CaptureTime), alert.Priority,
		joinNonEmpty(alert.Camera, alert.Site, alert.CameraName), alert.ID)
	if len(alert.SameAs) > 0 {
		line += "  same as " + strings.Join(alert.SameAs, ", ")
	}
	if len(alert.PossiblySameAs) > 0 {
		line += "  possibly same as " + strings.Join(alert.PossiblySameAs, ", ")
	}
	if alert.Stale {
		line += "  STALE"
	}
	return escapeControls(line)
}

// AlertUpdate names an alert and a note for it.
type AlertUpdate struct {
	ID   string `arg:"" help:"Alert ID."`
	Note string `help:"Note that the other operators see."`
}

func (u AlertUpdate) sendUpdate(ctx context.Context, s *Session,
	send func(ctx context.Context, id, note string) (api.Alert, error)) error {
	alert, err := send(ctx, u.ID, u.Note)
	if err != nil {
		return err
	}
	return s.printResult(alert, "Alert %s is %s.", alert.ID, alert.State)
}

type alertAcknowledgeCommand struct{ AlertUpdate }

func (c *alertAcknowledgeCommand) Run(ctx context.Context, s *Session) error {
	return c.sendUpdate(ctx, s, s.AcknowledgeAlert)
}

type alertResolveCommand struct {
	AlertUpdate
	FalseAlarm bool `help:"Nothing had entered the zone. 'faircam report false-alarms' counts these."`
}

func (c *alertResolveCommand) Run(ctx context.Context, s *Session) error {
	if c.FalseAlarm {
		return c.sendUpdate(ctx, s, s.ResolveFalseAlarm)
	}
	return c.sendUpdate(ctx, s, s.ResolveAlert)
}

type alertReopenCommand struct{ AlertUpdate }

func (c *alertReopenCommand) Run(ctx context.Context, s *Session) error {
	return c.sendUpdate(ctx, s, s.ReopenAlert)
}

type alertAnnotateCommand struct{ AlertUpdate }

func (c *alertAnnotateCommand) Run(ctx context.Context, s *Session) error {
	return c.sendUpdate(ctx, s, s.AnnotateAlert)
}
