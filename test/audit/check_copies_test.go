//go:build linux

package audit

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"
)

var cachedReadBytesPattern = regexp.MustCompile(`(?m)^faircam_disk_cached_read_bytes_total.* (\S+)$`)

// checkEachCopy stops each record node in turn and reads its segments from their other copies. With
// both nodes up, a gateway hides a corrupt copy by reading the other.
func (a *audit) checkEachCopy() {
	for index, member := range a.getNodes("record") {
		a.countCachedReadBytes(member)
		err := a.readSegmentsWithoutNode(a.gateways[index%len(a.gateways)], member)
		if err = errors.Join(err, waitUntil(processTimeout, func() error {
			return a.checkRecovery(a.window.End)
		})); err != nil {
			a.addFinding("copy-unreadable", time.Now(), "without %s: %v", member.Name, err)
		}
	}
}

func (a *audit) readSegmentsWithoutNode(gateway client, member *node) error {
	var segments []segment
	for _, id := range a.simulator.cameraIDs {
		listed, err := listItems[segment](gateway, "cameras/"+id+"/segments?"+a.window.getQuery())
		if err != nil {
			return err
		}
		segments = append(segments, listed...)
	}
	a.stopNodes(syscall.SIGKILL, member)
	defer a.startNodes(member)
	for _, listed := range segments {
		if slices.Contains(listed.Machines, member.Name) {
			a.addCount("verified_copies", 1)
			if _, err := readSegment(gateway, listed); err != nil {
				return fmt.Errorf("%s %s on %v: %w", listed.Camera, listed.interval, listed.Machines, err)
			}
		}
	}
	return nil
}

// countCachedReadBytes shows whether the live readers were served from memory since the node's last start.
func (a *audit) countCachedReadBytes(member *node) {
	metrics := client{url: member.MetricsURL}.sendRequest("GET", "/metrics", nil)
	for _, match := range cachedReadBytesPattern.FindAllStringSubmatch(string(metrics.body), -1) {
		byteCount, _ := strconv.ParseFloat(match[1], 64)
		a.addCount("cached_read_bytes", int(byteCount))
	}
}
