package control

import (
	"maps"

	"github.com/faircam/faircam/internal/cluster"
)

// maxClaimedDeviceCount bounds a heartbeat's reply. Claims are intermittent, so every device gets a turn.
const maxClaimedDeviceCount = 128

// deviceTotals lets the capture nodes that share a device budget it together. Its maps are replaced, never changed.
type deviceTotals struct{ all, claimed cluster.DeviceContentions }

func (m *monitor) updateDeviceTotals() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	totals := deviceTotals{cluster.DeviceContentions{}, cluster.DeviceContentions{}}
	for _, health := range m.nodes {
		if report := health.report.Capture; report != nil && !health.isSuspected {
			totals.addReport(report.Devices)
		}
	}
	totals.selectClaimed(m.devices.claimed)
	m.devices = totals
}

func (t deviceTotals) addReport(report cluster.DeviceContentions) {
	for address, added := range report {
		t.all[address] = t.all[address].Add(added)
	}
}

// selectClaimed prefers the devices of previous, so that a claim is not interrupted.
func (t deviceTotals) selectClaimed(previous cluster.DeviceContentions) {
	for _, candidates := range []cluster.DeviceContentions{previous, t.all} {
		for address := range candidates {
			if total := t.all[address]; total.ClaimCount > 0 && len(t.claimed) < maxClaimedDeviceCount {
				t.claimed[address] = total
			}
		}
	}
}

// buildReply returns HeartbeatReply.Devices for a node with report, which may be nil.
func (t deviceTotals) buildReply(report *cluster.CaptureReport) cluster.DeviceContentions {
	if report == nil || len(report.Devices) == 0 {
		return t.claimed
	}
	reply := cluster.DeviceContentions{}
	maps.Copy(reply, t.claimed)
	for address := range report.Devices {
		reply[address] = t.all[address]
	}
	return reply
}
