package cli

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/api"
)

// HoldCommand is `faircam hold`.
type HoldCommand struct {
	Add     holdAddCommand     `cmd:"" default:"withargs" aliases:"create" help:"Keep an interval past retention until it is released."`
	List    holdListCommand    `cmd:"" help:"List holds."`
	Release holdReleaseCommand `cmd:"" help:"Release a hold. Its video is deleted if it is past retention."`
	Options `embed:""`
}

type holdAddCommand struct {
	VideoRange `embed:""`
	Reason     string `help:"Why the video is kept, such as a case number."`
}

func (c *holdAddCommand) Run(ctx context.Context, s *Session) error {
	request := api.HoldRequest{Start: c.Start.value, End: c.getEnd(), Reason: c.Reason}
	if strings.Contains(c.Camera, ",") {
		cameraIDs := strings.Fields(strings.ReplaceAll(c.Camera, ",", " "))
		return holdCase(ctx, s, api.CaseHoldRequest{Cameras: cameraIDs, HoldRequest: request})
	}
	hold, err := s.CreateHold(ctx, c.Camera, request)
	if err != nil {
		return err
	}
	if hold.Pending {
		printNote("The hold is pending: a record node with its video has not stored it yet. See `faircam status`.")
	}
	return s.printResult(hold, "Hold %s keeps %s from %s to %s.", hold.ID, hold.Camera, formatValue(hold.Start),
		formatValue(hold.End))
}

type holdListCommand struct {
	Camera      string `arg:"" optional:"" help:"Camera ID. Default: all."`
	PartialFlag `embed:""`
}

func (c *holdListCommand) Run(ctx context.Context, s *Session) error {
	holds, err := listAcrossCells[api.Hold](ctx, s, c.PartialFlag, "/holds", url.Values{"camera": {c.Camera}})
	if err != nil {
		return err
	}
	return printHolds(s, holds)
}

func printHolds(s *Session, holds []api.Hold) error {
	return printList(s, holds, "ID CAMERA START END PENDING LOST CREATED_BY REASON", func(hold api.Hold) []any {
		return []any{hold.ID, hold.Camera, hold.Start, hold.End, hold.Pending, len(hold.Lost) > 0, hold.CreatedBy, hold.Reason}
	})
}

type holdReleaseCommand struct {
	ID string `arg:"" help:"Hold ID."`
}

func (c *holdReleaseCommand) Run(ctx context.Context, s *Session) error {
	holds, err := listAcrossCells[api.Hold](ctx, s, PartialFlag{Partial: true}, "/holds", nil)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(holds, func(hold api.Hold) bool { return hold.ID == c.ID })
	if index < 0 {
		return fmt.Errorf("hold %q does not exist: use an ID from `faircam hold list`", c.ID)
	}
	if err := s.ReleaseHold(ctx, holds[index].Camera, c.ID); err != nil {
		return err
	}
	return s.printResult(holds[index], "Released hold %s of %s.", c.ID, holds[index].Camera)
}
