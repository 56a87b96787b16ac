package cli

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
)

// RetentionCommand is `faircam retention`.
type RetentionCommand struct {
	Show    retentionShowCommand `cmd:"" default:"1" help:"Show the retention, and what waits for a confirmation."`
	Set     retentionSetCommand  `cmd:"" help:"Change the retention, or confirm it after a restore."`
	Options `embed:""`
}

type retentionShowCommand struct{}

func (retentionShowCommand) Run(ctx context.Context, s *Session) error {
	retention, err := s.GetRetention(ctx)
	if err != nil {
		return err
	}
	return printRetention(s, retention)
}

func formatRetention(seconds float64) string {
	if seconds == 0 {
		return "whatever the disks hold"
	}
	return cluster.Retention(seconds * float64(time.Second)).String()
}

func printRetention(s *Session, retention api.Retention) error {
	if s.asJSON {
		return printJSON(retention)
	}
	rows := [][]any{
		{"Retention", formatRetention(retention.RetentionSeconds)}, {"Expired until", retention.ExpiryTime},
		{"Cluster time", retention.Clock.Time},
	}
	if retention.ShortageBytes > 0 {
		rows = append(rows, []any{"Warning", "the disks lack " + formatBytes(retention.ShortageBytes) +
			", so the oldest video will be evicted earlier"})
	}
	if retention.Frozen {
		rows = append(rows, []any{"Frozen", "nothing expires until `faircam retention set` confirms the retention"})
	}
	if retention.RequestedSeconds != nil {
		rows = append(rows, []any{"Requested", formatRetention(*retention.RequestedSeconds) + ", by flag; not confirmed"})
	}
	if clock := retention.Clock; clock.PendingStepSeconds+clock.UnconfirmedSeconds >= 1 {
		rows = append(rows,
			[]any{"Pending clock step", formatSeconds(clock.PendingStepSeconds)},
			[]any{"Unconfirmed downtime", formatSeconds(clock.UnconfirmedSeconds)},
			[]any{"Expires if confirmed", formatBytes(clock.ExpiringBytes)})
	}
	return printRows(rows)
}

type retentionSetCommand struct {
	Retention cluster.Retention `arg:"" help:"Such as 14d or 36h. 0 keeps whatever the disks hold."`
	Confirm   bool              `help:"Accept the deletion that the command describes without this flag."`
}

func (c *retentionSetCommand) Run(ctx context.Context, s *Session) error {
	retention, err := s.SetRetention(ctx, api.RetentionRequest{Retention: c.Retention.String(), Confirm: c.Confirm})
	if err != nil {
		return err
	}
	return printRetention(s, retention)
}

// ClockCommand is `faircam clock`.
type ClockCommand struct {
	Show    retentionShowCommand `cmd:"" default:"1" help:"Show the cluster time, and what a confirmation would expire."`
	Confirm clockConfirmCommand  `cmd:"" help:"Take a pending clock step, and let it and any downtime count toward the age of video. This cannot be undone."`
	Options `embed:""`
}

type clockConfirmCommand struct {
	Time time.Time `arg:"" help:"The true time to within a minute, such as 2027-01-08T21:30:00+07:00. Read it from a clock that does not use the cluster's time server."`
}

func (c *clockConfirmCommand) Run(ctx context.Context, s *Session) error {
	retention, err := s.ConfirmClock(ctx, c.Time)
	if err != nil {
		return err
	}
	return printRetention(s, retention)
}

// LossCommand is `faircam loss`.
type LossCommand struct {
	List        lossListCommand        `cmd:"" default:"1" help:"List video that was lost while held or unexpired."`
	Acknowledge lossAcknowledgeCommand `cmd:"" aliases:"ack" help:"End the problem video_lost. The losses stay listed."`
	Options     `embed:""`
}

type lossListCommand struct {
	PartialFlag `embed:""`
}

func (c *lossListCommand) Run(ctx context.Context, s *Session) error {
	losses, err := listAcrossCells[api.Loss](ctx, s, c.PartialFlag, "/losses", nil)
	if err != nil {
		return err
	}
	return printList(s, losses, "CAMERA START END CAUSE DETECTED ACKNOWLEDGED HOLDS", func(loss api.Loss) []any {
		return []any{loss.Camera, loss.Start, loss.End, loss.Cause, loss.DetectedAt, loss.AcknowledgedAt, loss.Holds}
	})
}

type lossAcknowledgeCommand struct {
	Note string `help:"Text for the audit log, such as the cause or a ticket number."`
}

func (c *lossAcknowledgeCommand) Run(ctx context.Context, s *Session) error {
	request := api.LossAcknowledgement{Note: c.Note}
	if err := s.AcknowledgeLosses(ctx, request); err != nil {
		return err
	}
	return s.printResult(request, "Acknowledged every loss detected so far.")
}
