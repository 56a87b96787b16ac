// Package scenario reads benchmark scenarios and expands them into plans. Expansion depends only on
// the scenario and its seed, so processes on separate machines derive the same plan.
package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/faircam/faircam/internal/base/yamlfile"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

// Scenario is the contents of a scenario file. docs/design/testing.md describes every field.
type Scenario struct {
	Name        string        `yaml:"name"`
	Description string        `yaml:"description"`
	Seed        uint64        `yaml:"seed"`
	Duration    time.Duration `yaml:"duration"`
	Cluster     Cluster       `yaml:"cluster"`
	Cells       Cells         `yaml:"cells"`
	Cameras     Cameras       `yaml:"cameras"`
	Readers     Readers       `yaml:"readers"`
	Timeline    []Entry       `yaml:"timeline"`
	Chaos       Chaos         `yaml:"chaos"`
	Targets     []Target      `yaml:"targets"`
}

// Cluster describes the local cluster. An attached run uses only Retention.
type Cluster struct {
	Machines []MachineGroup `yaml:"machines"`
	// CostScale multiplies the reference costs of the calibrated work.
	CostScale float64       `yaml:"cost_scale"`
	Retention time.Duration `yaml:"retention"`
	// DiskQuota bounds all recordings, such as "20GB". When empty it follows from Retention.
	DiskQuota string `yaml:"disk_quota"`
	// Arguments are extra flags of "faircam node", by role.
	Arguments map[cluster.Role][]string `yaml:"arguments"`
}

// MachineGroup is Count machines that each run one node for each entry of Roles.
type MachineGroup struct {
	Count int            `yaml:"count"`
	Roles []cluster.Role `yaml:"roles"`
	// Domain is the --failure-domain of the group's machines.
	Domain string `yaml:"domain"`
	// Cores is the GOMAXPROCS of each node. Zero leaves it at the number of CPUs.
	Cores int `yaml:"cores"`
	// SharedProcess runs each machine's record and detect nodes in its capture node's process. A fault that ends or pauses
	// one of them then affects all three.
	SharedProcess bool `yaml:"shared_process"`
	// Witness starts the record nodes with --witness.
	Witness bool `yaml:"witness"`
}

// Cameras describes the simulated cameras.
type Cameras struct {
	Count   int     `yaml:"count"`
	PerSite int     `yaml:"per_site"`
	Classes []Class `yaml:"classes"`
}

// Class is a kind of camera. A zero field selects its default.
type Class struct {
	Name        string  `yaml:"name"`
	Share       float64 `yaml:"share"`
	BitrateMbps float64 `yaml:"bitrate_mbps"`
	// BitrateVariation is the fraction, in each direction, by which the bitrate differs between
	// cameras and from one second to the next.
	BitrateVariation float64          `yaml:"bitrate_variation"`
	SubBitrateMbps   float64          `yaml:"sub_bitrate_mbps"`
	FPS              int              `yaml:"fps"`
	GOP              time.Duration    `yaml:"gop"`
	KeyframeRatio    float64          `yaml:"keyframe_ratio"`
	Priority         cluster.Priority `yaml:"priority"`
	// Detector is synthetic, or one that decodes the substream. inference needs a model on the detect nodes.
	Detector cluster.Detector `yaml:"detector"`
	// IntrusionInterval is the mean time between the onsets of one camera's intrusions.
	IntrusionInterval time.Duration `yaml:"intrusion_interval"`
	IntrusionDuration time.Duration `yaml:"intrusion_duration"`
	// RecordOnly admits the cameras without a substream, and so without analysis.
	RecordOnly bool `yaml:"record_only"`
	// Behavior holds the permanent deviations of the camera model.
	Behavior simulator.Behavior `yaml:"behavior"`
}

// Readers describes the API clients that run for the whole scenario.
type Readers struct {
	AlertConsumers int     `yaml:"alert_consumers"`
	Playbacks      int     `yaml:"playbacks"`
	ZipfExponent   float64 `yaml:"zipf_exponent"`
	// RedundantAlerts makes each alert consumer, except the roaming one, follow two gateways at once.
	RedundantAlerts bool `yaml:"redundant_alerts"`
	// SpreadsPlaybacks makes the Playbacks take the gateways in turn. Otherwise each uses its console's first one.
	SpreadsPlaybacks bool `yaml:"spread_playbacks"`
}

// Chaos appends Count entries drawn from Faults to the timeline, one at a time from Start.
type Chaos struct {
	Start time.Duration `yaml:"start"`
	Count int           `yaml:"count"`
	// Interval is the time from the end of one fault to the start of the next.
	Interval time.Duration `yaml:"interval"`
	Faults   []Entry       `yaml:"faults"`
}

// Target bounds one measure of the report. Targets are reported apart from the promises.
type Target struct {
	Measure string `yaml:"measure" json:"measure"`
	// During names a timeline entry. When empty the target covers the whole run.
	During string   `yaml:"during" json:"during,omitempty"`
	Min    *float64 `yaml:"min" json:"min,omitempty"`
	Max    *float64 `yaml:"max" json:"max,omitempty"`
}

// ReadFile parses the scenario at path. The file's name is the default scenario name.
func ReadFile(path string) (Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return Scenario{}, fmt.Errorf("open scenario: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return Scenario{}, fmt.Errorf("read scenario: %w", err)
	}
	s, err := Parse(data)
	if err != nil {
		return Scenario{}, fmt.Errorf("%s: %w", path, err)
	}
	setDefault(&s.Name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	return s, nil
}

// Parse decodes a scenario and fills in defaults. Expand validates it.
func Parse(data []byte) (Scenario, error) {
	if len(data) > maxFileSize {
		return Scenario{}, fmt.Errorf("scenario is larger than the limit of %d bytes", maxFileSize)
	}
	s := Scenario{
		Seed:    1,
		Cluster: Cluster{CostScale: 1, Retention: 30 * time.Second},
		Cameras: Cameras{PerSite: camerasPerSite},
		Readers: Readers{AlertConsumers: 2, ZipfExponent: 1.2},
		Chaos:   Chaos{Start: 5 * time.Second, Interval: 5 * time.Second},
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := yamlfile.DecodeOnlyDocument(decoder, &s); errors.Is(err, io.EOF) {
		return Scenario{}, errors.New("scenario is empty: set at least duration and cameras.count")
	} else if err != nil {
		return Scenario{}, err
	}
	if len(s.Cluster.Machines) == 0 {
		s.Cluster.Machines = []MachineGroup{
			{Count: 3, Roles: []cluster.Role{cluster.RoleControl, cluster.RoleGateway}},
			{Count: 3, Roles: []cluster.Role{cluster.RoleCapture}},
			{Count: 4, Roles: []cluster.Role{cluster.RoleRecord}},
			{Count: 3, Roles: []cluster.Role{cluster.RoleDetect}},
		}
	}
	if len(s.Cameras.Classes) == 0 {
		s.Cameras.Classes = getDefaultClasses()
	}
	for index := range s.Cameras.Classes {
		s.Cameras.Classes[index].setDefaults(index)
	}
	return s, nil
}

// getDefaultClasses returns an uneven mix whose main streams average 4 Mbit/s.
func getDefaultClasses() []Class {
	return []Class{
		{Name: "platform", Share: 0.5, BitrateMbps: 4, BitrateVariation: 0.3},
		{Name: "corridor", Share: 0.36, BitrateMbps: 2, BitrateVariation: 0.3, FPS: 15, KeyframeRatio: 20},
		{
			Name: "concourse", Share: 0.09, BitrateMbps: 8, BitrateVariation: 0.3, FPS: 30, KeyframeRatio: 10,
			Priority: cluster.PriorityHigh,
		},
		{Name: "panorama", Share: 0.03, BitrateMbps: 16, BitrateVariation: 0.2, FPS: 30},
		{Name: "tunnel", Share: 0.02, BitrateMbps: 4, BitrateVariation: 0.3, Priority: cluster.PriorityCritical},
	}
}

func (c *Class) setDefaults(index int) {
	setDefault(&c.Name, fmt.Sprintf("class-%d", index))
	setDefault(&c.Share, 1)
	setDefault(&c.BitrateMbps, 4)
	setDefault(&c.SubBitrateMbps, 1)
	setDefault(&c.FPS, 25)
	setDefault(&c.GOP, time.Second)
	setDefault(&c.KeyframeRatio, 15)
	setDefault(&c.Priority, cluster.PriorityNormal)
	setDefault(&c.Detector, cluster.DetectorSynthetic)
	setDefault(&c.IntrusionInterval, 30*time.Second)
	setDefault(&c.IntrusionDuration, 2*time.Second)
}

func setDefault[T comparable](field *T, value T) {
	var zero T
	if *field == zero {
		*field = value
	}
}
