package node

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
)

// Config holds the settings that every role has. All roles' flags share one namespace.
type Config struct {
	Role          cluster.Role  `required:"" enum:"control,capture,record,detect,gateway" help:"Role of this node: ${enum}."`
	Name          string        `required:"" help:"Node name, as in its credentials."`
	Machine       string        `help:"Name of this machine. Two copies never share one. Default: the host name."`
	FailureDomain FailureDomain `placeholder:"NAME" help:"Rack or room of this machine. The two copies of a segment go to different ones while two work. Default: the machine is its own."`
	DataDir       string        `required:"" type:"path" help:"Directory for this node's state."`
	Credentials   string        `required:"" type:"path" help:"Credentials file of this node."`
	Listen        string        `default:"127.0.0.1:0" help:"Address for traffic between nodes."`
	Advertise     string        `help:"Address at which other nodes reach --listen. Default: --listen."`
	MetricsListen string        `default:"127.0.0.1:0" help:"Address for /metrics, /healthz and /readyz."`
	Control       []string      `help:"Advertised addresses of the control nodes."`
	Cores         float64       `help:"CPU cores that admission counts for this node. Default: all that the process may use."`
	NetworkMbps   float64       `default:"10000" help:"Network bandwidth that admission counts, in Mbit/s each way."`
	LogLevel      string        `default:"info" enum:"debug,info,warn,error" help:"Lowest logged level: ${enum}."`
	// IsHosted means that the node runs in the process of a capture node.
	IsHosted bool `kong:"-" json:"-"`

	Scheduler            fairqueue.Policy `group:"Testing" default:"drr" enum:"drr,fifo" help:"Scheduling policy. fifo is the experimental control and has no isolation."`
	Work                 Work             `kong:"-" json:"-"` // performs CostScale times the reference costs; nil for none
	CostScale            float64          `group:"Testing" help:"Multiplier of the calibrated work that stands in for encoding and detection. 1 is the reference cost and 0 is passthrough."`
	WorkCalibration      float64          `group:"Testing" help:"Iterations of calibrated work per microsecond. Default: measured at start."`
	EnableFaultInjection bool             `group:"Testing" help:"Accept injected faults from holders of a node certificate."`
	EnableProfiling      bool             `group:"Testing" help:"Serve /debug/pprof on --metrics-listen."`
}

// FailureDomain is the value of --failure-domain.
type FailureDomain string

var failureDomainPattern = regexp.MustCompile(`^[a-z0-9._-]{0,63}$`)

// UnmarshalText implements encoding.TextUnmarshaler. It converts text to lower case, so that two spellings
// of one rack's name do not count as two racks.
func (d *FailureDomain) UnmarshalText(text []byte) error {
	name := strings.ToLower(string(text))
	if !failureDomainPattern.MatchString(name) {
		return fmt.Errorf("failure domain %q is invalid: use at most 63 letters, digits, dots, dashes and underscores", text)
	}
	*d = FailureDomain(name)
	return nil
}

// ByteSize is a flag or YAML value such as "40GB" or "512MiB".
type ByteSize int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	if strings.Contains(string(text), ",") { // ParseBytes would read 1,5GB as 15GB.
		return fmt.Errorf("size %q has a comma: use a decimal point and no thousands separator, such as 1.5GB", text)
	}
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("size %q is invalid: use a number and a unit, such as 40GB", text)
	}
	*s = ByteSize(size)
	return nil
}

// MarshalText implements encoding.TextMarshaler without rounding.
func (s ByteSize) MarshalText() ([]byte, error) { return strconv.AppendInt(nil, int64(s), 10), nil }

// String returns the rounded size with a unit.
func (s ByteSize) String() string { return humanize.Bytes(uint64(s)) }
