package cli

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

// CellCommand is `faircam cell`.
type CellCommand struct {
	Token   cellTokenCommand  `cmd:"" help:"In a cell: print a token with which one hub can enroll it."`
	Add     cellAddCommand    `cmd:"" help:"At the hub: enroll a cell."`
	List    cellListCommand   `cmd:"" help:"At the hub: list the cells and the state of their links."`
	Allow   cellAllowCommand  `cmd:"" help:"At the hub: let the users of a site sign in at a cell, which gets their password hashes."`
	Resync  cellResyncCommand `cmd:"" help:"At the hub: copy a cell's events again."`
	Remove  cellRemoveCommand `cmd:"" help:"At the hub: forget a cell. Its alerts stay listed."`
	Leave   cellLeaveCommand  `cmd:"" help:"In a cell: end its hub's access."`
	Options `embed:""`
}

// CellArgument names one cell.
type CellArgument struct {
	Name string `arg:"" help:"Name of the cell."`
}

type cellTokenCommand struct{}

func (cellTokenCommand) Run(ctx context.Context, s *Session) error {
	token, err := s.CreateCellToken(ctx)
	if err != nil {
		return err
	}
	return s.printResult(token, "%s", token.Token)
}

type cellAddCommand struct {
	CellToken string `arg:"" name:"cell-token" help:"The output of 'faircam cell token' in the cell."`
	Replace   bool   `help:"Accept a cell that was created again under an enrolled name."`
}

func (c *cellAddCommand) Run(ctx context.Context, s *Session) error {
	token, err := federation.ParseToken(c.CellToken)
	if err != nil {
		return fmt.Errorf("the argument is invalid: %w", err)
	}
	cell, err := s.AddCell(ctx, token.GetCellName(), api.CellEnrollment{Token: c.CellToken, Replace: c.Replace})
	if err != nil {
		return err
	}
	return s.printResult(cell, "Enrolled cell %s, with %d cameras.", cell.Name, cell.CameraCount)
}

type cellListCommand struct{}

func (cellListCommand) Run(ctx context.Context, s *Session) error {
	cells, err := s.ListCells(ctx)
	if err != nil {
		return err
	}
	return printList(s, cells, "NAME STATE CAMERAS COMPLETE_UNTIL CLOCK_OFFSET VERSION MESSAGE", func(cell api.Cell) []any {
		offset := ""
		if cell.ClockOffsetMS != nil {
			offset = fmt.Sprintf("%+d ms", int64(math.Round(*cell.ClockOffsetMS)))
		}
		return []any{cell.Name, cell.State, cell.CameraCount, cell.CompleteUntil, offset, cell.Version, cell.Message}
	})
}

type cellAllowCommand struct {
	CellArgument
	Site string `arg:"" help:"A site of the cell's cameras."`
}

func (c *cellAllowCommand) Run(ctx context.Context, s *Session) error {
	if err := s.Call(ctx, http.MethodPut, apiclient.BuildPath("cells", c.Name, "sites", c.Site), nil, nil, nil); err != nil {
		return err
	}
	return s.printResult(map[string]string{"name": c.Name, "site": c.Site}, "Cell %s gets the users of %s.", c.Name, c.Site)
}

// notePendingCells follows a change of a user.
func notePendingCells(ctx context.Context, s *Session) {
	cells, _ := s.ListCells(ctx) // The change is complete without the note.
	var names []string
	for _, cell := range cells {
		if cell.UsersPending {
			names = append(names, cell.Name)
		}
	}
	if len(names) > 0 {
		printNote("These cells may keep users as they were until their next contact: %s.", strings.Join(names, ", "))
	}
}

type cellResyncCommand struct {
	CellArgument
	Since Time `required:"" placeholder:"TIME" help:"RFC 3339, a local '2027-01-08 09:30', or 3d for three days ago. Outputs get these events again."`
}

func (c *cellResyncCommand) Run(ctx context.Context, s *Session) error {
	resync := api.CellResync{Since: c.Since.value}
	if err := s.Call(ctx, http.MethodPost, apiclient.BuildPath("cells", c.Name, "resync"), nil, resync, nil); err != nil {
		return err
	}
	return s.printResult(resync, "Copying the events of cell %s since %s. `faircam cell list` shows when it is connected.",
		c.Name, formatValue(resync.Since))
}

type cellRemoveCommand struct{ CellArgument }

func (c *cellRemoveCommand) Run(ctx context.Context, s *Session) error {
	if err := s.Call(ctx, http.MethodDelete, apiclient.BuildPath("cells", c.Name), nil, nil, nil); err != nil {
		return err
	}
	return s.printResult(removal{c.Name}, "Removed cell %s. It continues to record.", c.Name)
}

type cellLeaveCommand struct{}

func (cellLeaveCommand) Run(ctx context.Context, s *Session) error {
	if err := s.Call(ctx, http.MethodDelete, "/cell/hub", nil, nil, nil); err != nil {
		return err
	}
	return s.printResult(removal{"hub"}, "No hub can call this cell until one is enrolled with a new token.")
}

// PartialFlag belongs to the lists that a hub reads from its cells.
type PartialFlag struct {
	Partial bool `help:"At a hub, omit the cells that do not answer, and name them, instead of failing."`
}

// listAcrossCells returns every item of such a list. query may be nil.
func listAcrossCells[Item any](ctx context.Context, s *Session, flag PartialFlag, path string, query url.Values) ([]Item, error) {
	partialQuery := url.Values{"partial": {strconv.FormatBool(flag.Partial)}}
	maps.Copy(partialQuery, query)
	list, err := apiclient.MergePages[Item](ctx, s.Client, path, partialQuery)
	if len(list.UnreachableCells) > 0 {
		printNote("The list lacks these cells, which do not answer: %s.", strings.Join(list.UnreachableCells, ", "))
	}
	return list.Items, err
}
