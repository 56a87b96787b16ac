package scenario

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

const minimalScenario = "duration: 60s\ncameras: {count: 100}\n"

func expandText(text string) (*Plan, error) {
	s, err := Parse([]byte(text))
	if err != nil {
		return nil, err
	}
	return Expand(s)
}

func TestShippedScenariosExpandAtAnySizeAndSeed(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		s, err := ReadFile(path)
		require.NoError(t, err)
		for seed := range 30 {
			_, err = Expand(s)
			require.NoError(t, err, path)
			s.Seed, s.Cameras.Count = uint64(seed), seed+1
		}
	}
}

func TestDefaultCamerasAreUnevenAndAverageFourMbps(t *testing.T) {
	plan, err := expandText("duration: 60s\ncameras: {count: 6000}")
	require.NoError(t, err)
	var total, highest float64
	for _, camera := range plan.Cameras {
		total, highest = total+camera.BitrateMbps, max(highest, camera.BitrateMbps)
	}
	assert.InDelta(t, 4, total/6000, 0.05)
	assert.Greater(t, highest, 16.0)
}

func TestSmallRunKeepsRareClasses(t *testing.T) {
	plan, err := expandText("duration: 60s\ncameras: {count: 8}")
	require.NoError(t, err)
	counts := map[cluster.Priority]int{}
	for _, camera := range plan.Cameras {
		counts[camera.Class.Priority]++
	}
	assert.Equal(t, map[cluster.Priority]int{"normal": 6, "high": 1, "critical": 1}, counts)
}

func TestCameraFaultsSelectDisjointCameras(t *testing.T) {
	plan, err := expandText(minimalScenario + `timeline:
- {fault: vanish, cameras: {share: 0.6}}
- {fault: freeze, cameras: {count: 40}}
- {fault: burst, cameras: {class: tunnel}, at: 10s}
- {fault: intrusion, cameras: {same_as: freeze}, at: 20s}`)
	require.NoError(t, err)
	require.Len(t, plan.Steps[0].CameraIndexes, 60)
	require.Len(t, plan.Steps[1].CameraIndexes, 40)
	for _, index := range plan.Steps[1].CameraIndexes {
		assert.NotContains(t, plan.Steps[0].CameraIndexes, index)
	}
	assert.Equal(t, plan.Steps[1].CameraIndexes, plan.Steps[3].CameraIndexes)
	assert.Len(t, plan.Steps[2].CameraIndexes, 2)
	assert.Equal(t, 50*time.Second, plan.Steps[2].Duration)
}

func TestChaosIsSeededAndSequential(t *testing.T) {
	s, err := ReadFile("../../../scenarios/chaos.yaml")
	require.NoError(t, err)
	first, _ := Expand(s)
	second, _ := Expand(s)
	s.Seed++
	other, _ := Expand(s)
	require.Len(t, first.Steps, 200)
	assert.Equal(t, first, second)
	assert.NotEqual(t, first.Steps, other.Steps)
	for index, step := range first.Steps[1:] {
		assert.GreaterOrEqual(t, step.At, first.Steps[index].End()+s.Chaos.Interval)
	}
}

func TestByteOrderMarkAndCRLFAreAccepted(t *testing.T) {
	plan, err := expandText("\ufeffduration: 60s\r\n\r\ncameras:\r\n  count: 3\r\n")
	require.NoError(t, err)
	assert.Len(t, plan.Cameras, 3)
}

func TestErrorsNameTheField(t *testing.T) {
	for _, test := range []struct{ text, expected string }{
		{"", "scenario is empty"},
		{minimalScenario + "---\nseed: 2", "is in a second document"},
		{"duration: 10s", "cameras.count is 0"},
		{"cameras: {count: 1}", "duration is 0s"},
		{minimalScenario + "camera: 3", "camera"},
		{minimalScenario + "cluster: {cost_scale: .nan}", "cluster.cost_scale is NaN"},
		{minimalScenario + "cluster: {disk_quota: much}", `cluster.disk_quota is "much"`},
		{minimalScenario + "cluster: {machines: [{count: 1, roles: [control]}]}", "has no capture node"},
		{minimalScenario + "timeline: [{fault: explode}]", `timeline[0].fault is "explode": use one of`},
		{minimalScenario + "timeline: [{fault: kill, at: 70s}]", "does not fit"},
		{minimalScenario + "timeline: [{fault: kill, cameras: {count: 1}}]", "acts on no camera"},
		{
			minimalScenario + "timeline: [{fault: slow_disk, nodes: {role: detect}}]",
			`nodes.role is "detect": use one of [record]`,
		},
		{minimalScenario + "timeline: [{fault: flap, cameras: {class: roof}}]", `cameras.class is "roof"`},
		{minimalScenario + "chaos: {count: 3}", "the length of chaos.faults is 0"},
		{minimalScenario + "targets: [{measure: lost_frames, during: storm, max: 0}]", `targets[0].during is "storm"`},
	} {
		_, err := expandText(test.text)
		assert.ErrorContains(t, err, test.expected, test.text)
	}
}

func FuzzExpand(f *testing.F) {
	f.Add(minimalScenario + "timeline: [{fault: vanish, at: 1s, duration: 2s, cameras: {share: 0.5}}]")
	f.Add("cameras: {count: 2, classes: [{share: 2}]}\nchaos: {count: 2, faults: [{fault: kill, duration: 1s}]}")
	f.Fuzz(func(t *testing.T, text string) {
		plan, err := expandText(text)
		if err != nil {
			return
		}
		require.Len(t, plan.Cameras, plan.Scenario.Cameras.Count)
		for _, step := range plan.Steps {
			require.LessOrEqual(t, step.End(), plan.Scenario.Duration)
		}
	})
}
