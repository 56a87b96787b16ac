package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/emulation"
	"github.com/faircam/faircam/internal/lab/scenario"
)

// consoleMachineCount machines run the API clients of a local run that has link faults.
const consoleMachineCount = 2

func getConsoleMachineName(index int) string { return fmt.Sprintf("consoles-%d", index) }

// needsNetwork reports whether the run must give each machine of its local cluster a link of its own.
func (c *Command) needsNetwork(plan *scenario.Plan) bool {
	return !c.isAttached() && (c.CongestionControl != "" ||
		slices.ContainsFunc(plan.Steps, func(step scenario.Step) bool { return step.Fault.IsLinkFault() || step.Silent }))
}

// connectConsoles creates the console machines. Their playbacks use the last gateways, one each, so that
// a fault of those links does not slow the checker, which reads through the first gateways.
func (t *testCluster) connectConsoles(options apiclient.Options) error {
	urls := t.gateways.ListURLs()
	slices.Reverse(urls)
	for index := range consoleMachineCount {
		machine, err := t.network.AddMachine(getConsoleMachineName(index))
		if err != nil {
			return err
		}
		first := index % len(urls)
		options.URLs, options.DialContext = slices.Concat(urls[first:], urls[:first]), machine.DialContext
		gateways, err := checker.NewGateways(options)
		if err != nil {
			return err
		}
		t.consoles, t.closers = append(t.consoles, gateways), append(t.closers, gateways.Close)
	}
	return nil
}

// performMachineFault slows the machines of nodes, and returns when it has undone that.
func (t *timeline) performMachineFault(ctx context.Context, step scenario.Step, nodes []*launcher.Node) error {
	processIDs := map[string][]int{} // by machine
	for _, member := range nodes {
		processIDs[member.Machine] = append(processIDs[member.Machine], member.PID())
	}
	if step.Consoles {
		processIDs[getConsoleMachineName(0)] = nil
	}
	ctx, cancel := context.WithDeadline(ctx, t.schedule.start.Add(step.End()))
	defer cancel()
	failures := make(chan error, len(processIDs))
	var group sync.WaitGroup
	for machine := range processIDs {
		group.Go(func() {
			if step.Fault == scenario.LimitCPU {
				failures <- emulation.LimitCPU(ctx, processIDs[machine], step.Cores)
			} else {
				failures <- impairLink(ctx, t.cluster.network.GetMachine(machine), step)
			}
		})
	}
	group.Wait()
	var err error
	for range processIDs {
		err = errors.Join(err, <-failures)
	}
	return err
}

// disconnectMachines silences the machines of a silent step's nodes, and returns a function that reconnects them.
func (t *timeline) disconnectMachines(step scenario.Step, nodes []*launcher.Node) (reconnect func() error, err error) {
	// A record node drops its unsynced writes on a call from this process, so that path stays open.
	openAddresses := map[*emulation.Machine][]string{}
	for _, member := range nodes {
		if !step.Silent {
			break
		}
		machine := t.cluster.network.GetMachine(member.Machine)
		addresses := openAddresses[machine]
		if step.Fault == scenario.PowerLoss && member.Role == cluster.RoleRecord {
			addresses = append(addresses, member.Address)
		}
		openAddresses[machine] = addresses
	}
	applyToMachines := func(apply func(*emulation.Machine) error) error {
		var group errgroup.Group
		for machine := range openAddresses {
			group.Go(func() error { return apply(machine) })
		}
		return group.Wait()
	}
	return func() error { return applyToMachines((*emulation.Machine).Reconnect) },
		applyToMachines(func(machine *emulation.Machine) error { return machine.Disconnect(openAddresses[machine]) })
}

// impairLink applies a link fault until ctx ends.
func impairLink(ctx context.Context, machine *emulation.Machine, step scenario.Step) error {
	condition := emulation.Condition{Mbps: step.Mbps}
	if step.Fault == scenario.LossyLink {
		condition = emulation.Condition{LossShare: step.Factor}
	}
	var impairment emulation.Impairment
	if step.Direction != scenario.DirectionOutbound {
		impairment.Inbound = condition
	}
	if step.Direction != scenario.DirectionInbound {
		impairment.Outbound = condition
	}
	if err := machine.SetImpairment(step.Name, impairment); err != nil {
		return err
	}
	<-ctx.Done()
	return machine.SetImpairment(step.Name, emulation.Impairment{})
}
