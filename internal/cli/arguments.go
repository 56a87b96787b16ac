package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"github.com/faircam/faircam/internal/api/apiclient"
)

var daysPattern = regexp.MustCompile(`^(\d{1,5})d$`)

// Duration is a positive time.Duration flag that also accepts whole days, such as 30d.
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if match := daysPattern.FindSubmatch(text); match != nil {
		dayCount, _ := strconv.Atoi(string(match[1])) // the pattern admits only digits
		d.Duration = time.Duration(dayCount) * 24 * time.Hour
	} else {
		d.Duration, err = time.ParseDuration(string(text))
	}
	if err != nil || d.Duration <= 0 {
		return fmt.Errorf("%q is not a duration: use a positive number and a unit, such as 90s, 15m, 2h or 30d", text)
	}
	return nil
}

// getCommandTime makes equal durations before now, in different flags, the same time.
var getCommandTime = sync.OnceValue(time.Now)

// Time is a flag that accepts RFC 3339, a local date and time, "now", or a duration before now.
type Time struct{ value time.Time }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Time) UnmarshalText(text []byte) (err error) {
	t.value, err = parseTime(strings.TrimSpace(string(text)), getCommandTime())
	return err
}

// parseTime reads a time without a zone in the location of now.
func parseTime(text string, now time.Time) (time.Time, error) {
	var age Duration
	if strings.EqualFold(text, "now") ||
		age.UnmarshalText([]byte(strings.TrimPrefix(strings.TrimSuffix(text, " ago"), "-"))) == nil {
		return now.Add(-age.Duration), nil
	}
	normalized := strings.Replace(strings.ToUpper(text), " ", "T", 1)
	for _, layout := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if parsed, err := time.Parse(layout+"Z07:00", normalized); err == nil {
			return parsed, nil
		}
		if wallClock, err := time.Parse(layout, normalized); err == nil {
			return resolveLocalTime(text, wallClock, now.Location())
		}
	}
	return time.Time{},
		fmt.Errorf("%q is not a time: use 2027-01-08T09:30:00Z, the local time \"2027-01-08 09:30\", now, or 10m for ten minutes ago", text)
}

// SearchRange is the interval of a list.
type SearchRange struct {
	Start Time `default:"24h" placeholder:"TIME" help:"RFC 3339, a local '2027-01-08 09:30', or 10m for ten minutes ago. Default: 24h."`
	End   Time `placeholder:"TIME" help:"Exclusive end. Default: none."`
}

func (r SearchRange) buildQuery() url.Values {
	return apiclient.BuildRangeQuery(r.Start.value, r.End.value)
}

// VideoRange is an interval of one camera's video.
type VideoRange struct {
	Camera   string   `arg:"" help:"Camera ID, or up to 64 with commas between them for a case."`
	Start    Time     `required:"" placeholder:"TIME" help:"RFC 3339, a local '2027-01-08 09:30', or 10m for ten minutes ago."`
	End      Time     `xor:"end" placeholder:"TIME" help:"Exclusive end. Default: now."`
	Duration Duration `xor:"end" help:"Length instead of --end, such as 15m."`
}

func (r VideoRange) getEnd() time.Time {
	switch {
	case r.Duration.Duration > 0:
		return r.Start.value.Add(r.Duration.Duration)
	case r.End.value.IsZero():
		return time.Now()
	default:
		return r.End.value
	}
}

// PasswordOptions are the ways to give a password.
type PasswordOptions struct {
	Password      *string `xor:"password" help:"Password. Other users of this machine can see it; prefer --password-stdin."`
	PasswordStdin bool    `xor:"password" help:"Read the password from standard input, or ask for it at a terminal."`
}

// readPassword returns nil when no password is given.
func (o PasswordOptions) readPassword(ctx context.Context) (*string, error) {
	if !o.PasswordStdin {
		return o.Password, nil
	}
	read := func() (string, error) { return bufio.NewReader(os.Stdin).ReadString('\n') }
	if state, err := term.MakeRaw(int(os.Stdin.Fd())); err == nil {
		defer func() { _ = term.Restore(int(os.Stdin.Fd()), state) }()
		terminal := term.NewTerminal(struct {
			io.Reader
			io.Writer
		}{os.Stdin, os.Stderr}, "")
		read = func() (string, error) { return terminal.ReadPassword("Password: ") }
	}
	line, err := runUntilCanceled(ctx, read)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	line = strings.TrimRight(line, "\r\n")
	if line == "" {
		return nil, errors.New("--password-stdin read no password: write it as the first line of standard input")
	}
	return &line, nil
}

// runUntilCanceled lets a signal end a command during work that takes no context.
func runUntilCanceled[T any](ctx context.Context, run func() (T, error)) (T, error) {
	var result, zero T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = run()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

// setIfGiven applies an optional flag.
func setIfGiven[T any](target, flag *T) {
	if flag != nil {
		*target = *flag
	}
}
