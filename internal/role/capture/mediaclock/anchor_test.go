package mediaclock

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReportWithMaximumCameraTimeDoesNotOverflow(t *testing.T) {
	session, sample := new(Mapper).StartSession(start), buildSample(0)
	sample.ReorderDepth = 1
	session.ObserveSenderReport(SenderReport{Timestamp: sample.Timestamp - 1, CameraTime: math.MaxInt64, Arrival: start})
	position, _ := session.ObserveFrame(sample)
	session.ForceAnchor()
	actual, _ := session.AssignTime(position)
	require.Less(t, actual.Sub(start).Abs(), 2*interval)
}
