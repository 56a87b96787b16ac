//go:build linux

package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"
)

const absent = "absent"

// register is one value that the API changes. A failed write may take effect at any later time.
type register struct {
	name         string
	acknowledged string
	uncertain    []string
	writtenAt    time.Time
	// survivesRestore is true for a confirmed hold and an alert's state, which record nodes keep.
	survivesRestore bool
	readValue       func(client) (string, error)
}

// writeRandomly changes cameras, holds and alert states, one request at a time.
func (a *audit) writeRandomly(ctx context.Context, random *rand.Rand) {
	for revision := 0; sleepContext(ctx, 300*time.Millisecond); revision++ {
		gateway, name := pickRandom(random, a.gateways), fmt.Sprint("revision ", revision)
		cameraID := pickRandom(random, a.simulator.cameraIDs)
		extraPath := fmt.Sprint("cameras/extra-", random.IntN(6))
		switch random.IntN(5) {
		case 0:
			a.renameCamera(gateway, pickRandom(random, a.gateways), cameraID, name)
		case 1:
			spec := object{"name": name, "main_url": "rtsp://" + a.simulator.RTSPAddress + "/missing/main", "bitrate_mbps": 0.1}
			a.recordWrite(gateway, a.getFieldRegister(extraPath, "name", absent), name,
				gateway.sendRequest("PUT", extraPath, spec))
		case 2:
			if response := gateway.sendRequest("DELETE", extraPath, nil); response.status != http.StatusNotFound {
				a.recordWrite(gateway, a.getFieldRegister(extraPath, "name", absent), absent, response)
			}
		case 3:
			a.writeHold(gateway, cameraID, random.IntN(2) == 0)
		case 4:
			a.acknowledgeNewestAlert(gateway)
		}
	}
}

// renameCamera then requires otherGateway to refuse an update with the ETag from before the change.
func (a *audit) renameCamera(gateway, otherGateway client, cameraID, name string) {
	path, spec := "cameras/"+cameraID, maps.Clone(a.simulator.specs[cameraID])
	staleTag := gateway.sendRequest("GET", path, nil).header.Get("ETag")
	spec["name"] = name
	response := gateway.sendRequest("PUT", path, spec)
	a.recordWrite(gateway, a.getFieldRegister(path, "name", ""), name, response)
	if !response.isSuccess() || staleTag == "" || staleTag == response.header.Get("ETag") || a.hasReleaseNode.Load() {
		return
	}
	spec["name"] = "stale " + name
	switch response = otherGateway.sendRequestWithHeader("PUT", path, spec,
		http.Header{"If-Match": {staleTag}}); response.status {
	case http.StatusPreconditionFailed:
		a.addCount("stale_updates", 1)
	case 0, http.StatusServiceUnavailable:
	default:
		a.addFinding("write-stale-accepted", time.Now(), "%s %s with a stale If-Match: %s", otherGateway.name, path, response)
	}
}

// getFieldRegister returns the register for a field of the resource at path.
func (a *audit) getFieldRegister(path, field, initialValue string) *register {
	if a.registers[path] == nil {
		a.registers[path] = &register{name: path, acknowledged: initialValue,
			survivesRestore: strings.HasPrefix(path, "alerts/"),
			readValue: func(gateway client) (string, error) {
				var resource object
				response := gateway.sendRequest("GET", path, nil)
				err := response.decodeJSON(&resource)
				if response.status == http.StatusNotFound || resource["state"] == "removed" {
					return absent, nil
				}
				value, _ := resource[field].(string)
				return value, err
			}}
	}
	return a.registers[path]
}

func (a *audit) writeHold(gateway client, cameraID string, release bool) {
	type hold struct{ ID string }
	var created hold
	var state struct{ Pending bool }
	response := gateway.sendRequest("POST", "cameras/"+cameraID+"/holds", object{
		"start": time.Now().Add(-5 * time.Second), "end": time.Now(),
	})
	if response.decodeJSON(&created) != nil || response.decodeJSON(&state) != nil {
		return
	}
	path := "cameras/" + cameraID + "/holds/" + created.ID
	a.registers[path] = &register{name: path, survivesRestore: !state.Pending && !release,
		readValue: func(gateway client) (string, error) {
			holds, err := listItems[hold](gateway, "holds?limit=5&camera="+cameraID)
			if slices.Contains(holds, created) {
				return "held", nil
			}
			return absent, err
		}}
	a.recordWrite(gateway, a.registers[path], "held", response)
	if release {
		a.recordWrite(gateway, a.registers[path], absent, gateway.sendRequest("DELETE", path, nil))
	}
}

func (a *audit) acknowledgeNewestAlert(gateway client) {
	a.mutex.Lock()
	events := a.alertEvents[0]
	a.mutex.Unlock()
	if len(events) == 0 {
		return
	}
	newest := events[len(events)-1]
	path, sentAt := "alerts/"+newest.value.ID, time.Now()
	response := gateway.sendRequest("POST", path+"/acknowledge", object{})
	if response.status == http.StatusNotFound {
		appendLocked(&a.history, &a.unknownAlerts, observation[observation[alert]]{
			gateway: gateway.name, call: interval{sentAt, time.Now()}, value: newest,
		})
		return
	}
	a.recordWrite(gateway, a.getFieldRegister(path, "state", "open"), "acknowledged", response)
}

// recordWrite also checks that the gateway that acknowledged a write shows it at once.
func (a *audit) recordWrite(gateway client, target *register, value string, response reply) {
	if !response.isSuccess() {
		target.uncertain = append(target.uncertain, value)
		if response.status != 0 && response.status != http.StatusServiceUnavailable &&
			response.status != http.StatusConflict {
			a.addFinding("write-wrong-reply", time.Now(), "%s %s = %q: %s", gateway.name, target.name, value, response)
		}
		return
	}
	a.addCount("writes", 1)
	target.acknowledged, target.writtenAt = value, time.Now()
	if read, err := target.readValue(gateway); err == nil && !target.permitsValue(read) {
		a.addFinding("write-not-visible", time.Now(), "%s %s is %q after it acknowledged %q", gateway.name, target.name, read,
			value)
	}
}

func (r *register) permitsValue(value string) bool {
	return value == r.acknowledged || slices.Contains(r.uncertain, value)
}

// checkUnknownAlerts rejects status 404 for a delivered alert.
func (a *audit) checkUnknownAlerts() {
	for _, refusal := range a.unknownAlerts {
		event := refusal.value
		a.addFinding("alert-not-found", refusal.call.End, "%s refused to acknowledge %s, which %s delivered at %s",
			refusal.gateway, event.value.ID, event.gateway, formatTime(event.call.End))
	}
}

func (a *audit) checkWrites() {
	for _, target := range a.registers {
		if !target.survivesRestore && target.writtenAt.Before(a.restoredAt) {
			continue
		}
		for _, gateway := range a.gateways {
			if read, err := target.readValue(gateway); err != nil {
				a.addFinding("write-unreadable", time.Now(), "%s %s: %v", gateway.name, target.name, err)
			} else if !target.permitsValue(read) {
				a.addFinding("write-lost", target.writtenAt, "%s %s is %q, expected %q", gateway.name, target.name, read,
					target.acknowledged)
			}
		}
	}
}

// checkAcknowledgedAlertLists requires a list by state to have exactly the alerts that were acknowledged.
func (a *audit) checkAcknowledgedAlertLists() {
	for index, order := range []string{"asc", "desc"} {
		listed, err := listItems[alert](a.gateways[index%len(a.gateways)], "alerts?state=acknowledged&limit=3&order="+order)
		if err != nil {
			a.addFinding("alerts-unreadable", time.Now(), "%v", err)
			continue
		}
		states := map[string]string{}
		for _, item := range listed {
			if states[item.ID] != "" || item.State != "acknowledged" {
				a.addFinding("alert-list-wrong-item", time.Now(), "state=acknowledged&order=%s has %+v", order, item)
			}
			states[item.ID] = item.State
		}
		for path, target := range a.registers {
			if id, isAlert := strings.CutPrefix(path, "alerts/"); isAlert && target.acknowledged == "acknowledged" &&
				states[id] == "" {
				a.addFinding("list-omits-alert", target.writtenAt, "state=acknowledged&order=%s lacks %s", order, id)
			}
		}
	}
}

// checkOpenAlertLists requires the lists of open and unresolved alerts to agree with the unfiltered list.
func (a *audit) checkOpenAlertLists() {
	for index, state := range []string{"open", "unresolved"} {
		gateway := a.gateways[index%len(a.gateways)]
		stored, storedError := listItems[alert](gateway, "alerts?limit=11")
		listed, listedError := listItems[alert](gateway, "alerts?limit=7&state="+state)
		if err := errors.Join(storedError, listedError); err != nil {
			a.addFinding("alerts-unreadable", time.Now(), "%v", err)
			continue
		}
		for _, kept := range stored {
			if !a.window.contains(kept.CaptureTime) {
				continue
			}
			isExpected := state == "unresolved" || kept.State == state // The audit resolves no alert.
			if isListed := slices.ContainsFunc(listed, func(item alert) bool {
				return item.ID == kept.ID
			}); isListed != isExpected {
				a.addFinding("list-wrong-alert-state", kept.CaptureTime, "state=%s: %s is %s, listed=%t", state, kept.ID,
					kept.State, isListed)
			} else if isListed {
				a.addCount(state+"_alerts", 1)
			}
		}
	}
}
