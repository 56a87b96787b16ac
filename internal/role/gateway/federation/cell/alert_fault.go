package cell

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// AlertFault makes a gateway of a cell store old alerts, which stand for those of a cut that lasted for days.
const AlertFault = "old_alerts"

// OldAlerts is the parameter of AlertFault: Count alerts of random cameras, captured Interval apart from Start.
type OldAlerts struct {
	Count    int
	Start    clock.Time
	Interval time.Duration
}

func (s *Service) publishOldAlerts(alerts OldAlerts) error {
	cameras := s.getDirectory().cameras
	if len(cameras) == 0 {
		return fmt.Errorf("cell %q has no camera for the alerts: add one", s.name)
	}
	for index := range alerts.Count {
		captureTime := alerts.Start.Add(time.Duration(index) * alerts.Interval)
		s.options.Publisher.Publish(cluster.Event{
			Type: cluster.EventAlert, ID: fmt.Sprintf("%010x-%016x", captureTime.Std().Unix(), rand.Uint64()),
			Camera: cameras[rand.N(len(cameras))].ID, Time: captureTime,
			Alert: &cluster.Alert{Detector: cluster.DetectorSynthetic, Node: s.env.Config.Name, RaisedAt: captureTime},
		})
	}
	return nil
}
