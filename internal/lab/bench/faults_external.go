package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const (
	probeInterval = 100 * time.Millisecond
	probeTimeout  = 2 * time.Second
)

// externalFault is one value of --external. Its times are zero when they were not given.
type externalFault struct {
	machine    string
	start, end time.Time
}

func (c *Command) parseExternalFaults(plan *scenario.Plan) (map[string]externalFault, error) {
	faults := map[string]externalFault{}
	for name, value := range c.External {
		if !slices.ContainsFunc(plan.Steps, func(step scenario.Step) bool { return step.External && step.Name == name }) {
			return nil, fmt.Errorf("--external names %q: use the name of a timeline entry that has external set", name)
		}
		machine, times, hasStart := strings.Cut(value, "@")
		startText, endText, hasEnd := strings.Cut(times, "/")
		start, startError := time.Parse(time.RFC3339, startText)
		end, endError := time.Parse(time.RFC3339, endText)
		if hasStart && startError != nil || hasEnd && (endError != nil || end.Before(start)) {
			return nil, fmt.Errorf("--external %s has time %q: use START or START/END in RFC 3339, such as 2030-01-02T15:04:05Z",
				name, times)
		}
		faults[name] = externalFault{machine: machine, start: start, end: end}
	}
	return faults, nil
}

// observeExternalFault returns at the end of the step. It notes when a node first failed to answer, which
// shows the start of every fault except a slowdown.
func (t *timeline) observeExternalFault(ctx context.Context, step scenario.Step, nodes []*launcher.Node,
	fault *checker.Fault) {
	fault.IsExternal, fault.Tolerance = true, step.Tolerance
	fault.OwnedCameras, fault.StandbyCameras = t.listAssignedCameras(ctx, nodes)
	isVisible := step.Fault.Category() != scenario.CategoryMachine
	for at := t.schedule.getElapsed(); isVisible && at < step.End() && t.schedule.sleepUntil(ctx, at); {
		if !isAnswering(nodes[0]) {
			fault.ObservedStart = &at
			break
		}
		at = t.schedule.getElapsed() + probeInterval
	}
	t.schedule.sleepUntil(ctx, step.End())
}

// isAnswering reports whether the node's process sends its certificate, which the host's roots cannot verify.
func isAnswering(target *launcher.Node) bool {
	connection, err := tls.DialWithDialer(&net.Dialer{Timeout: probeTimeout}, "tcp", target.Address, nil)
	if err == nil {
		_ = connection.Close()
	}
	_, hasCertificate := errors.AsType[*tls.CertificateVerificationError](err)
	return err == nil || hasCertificate
}

// applyExternalFaults sets the actual machines and times of external faults.
func (r *runRecord) applyExternalFaults(actual map[string]externalFault) {
	for index := range r.Truth.Faults {
		fault := &r.Truth.Faults[index]
		external := actual[fault.Name]
		if !external.start.IsZero() {
			start := external.start.Sub(r.Start)
			fault.Interval, fault.ObservedStart = checker.Interval{Start: start, End: start + fault.Length()}, &start
		}
		if !external.end.IsZero() {
			fault.End = external.end.Sub(r.Start)
		}
		if external.machine == "" || len(fault.Nodes) > 0 && fault.Nodes[0].Machine == external.machine {
			continue
		}
		fault.Nodes, fault.OwnedCameras, fault.StandbyCameras = nil, nil, nil
		for _, process := range r.Processes {
			if process.Node.Machine == external.machine {
				fault.Nodes = append(fault.Nodes, process.Node)
			}
		}
	}
}

// listUnconfirmedFaults describes each external fault without a given time that was not seen to start within its
// tolerance. Such a fault makes the run invalid.
func (r *runRecord) listUnconfirmedFaults() (messages []string) {
	for _, fault := range r.Truth.Faults {
		if err := r.checkExternalStart(&fault); err != nil {
			messages = append(messages, fmt.Sprintf("external fault %q %v: use --load-run with --external %[1]s=MACHINE@TIME",
				fault.Name, err))
		}
	}
	return messages
}

func (r *runRecord) checkExternalStart(fault *checker.Fault) error {
	switch {
	case !fault.IsExternal:
	case fault.ObservedStart == nil:
		return errors.New("was not observed")
	case (*fault.ObservedStart - fault.Start).Abs() > fault.Tolerance:
		return fmt.Errorf("started at %s, %v from its time, and its tolerance is %v",
			r.Start.Add(*fault.ObservedStart).UTC().Format(time.RFC3339Nano),
			(*fault.ObservedStart - fault.Start).Round(time.Millisecond), fault.Tolerance)
	}
	return nil
}
