package node

import "github.com/faircam/faircam/internal/cluster/node/eventenv"

// GetEventEnvironment returns the part of the environment that the event log needs.
func (e *Env) GetEventEnvironment() eventenv.Environment {
	return eventenv.Environment{
		Name: e.Config.Name, Machine: e.Config.Machine, Logger: e.Logger, Clock: e.Clock, Metrics: e.Metrics,
		Server: e.Server, Client: e.Client, DataDir: e.Config.DataDir,
	}
}
