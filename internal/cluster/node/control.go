package node

import "github.com/faircam/faircam/internal/cluster/controlclient/controlenv"

// GetControlEnvironment returns what package controlclient needs of the node.
func (e *Env) GetControlEnvironment() controlenv.Environment {
	return controlenv.Environment{
		Name: e.Config.Name, Machine: e.Config.Machine, FailureDomain: string(e.Config.FailureDomain), Role: e.Config.Role,
		Incarnation: e.Incarnation, Address: e.Config.Advertise, ControlAddresses: e.Config.Control,
		DataDirectory: e.Config.DataDir, Logger: e.Logger, Clock: e.Clock, Client: e.Client, Server: e.Server,
		Abort: e.abort, HostedHeartbeats: e.hostedHeartbeats, IsHosted: e.Config.IsHosted,
	}
}
