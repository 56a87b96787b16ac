package node

import "github.com/faircam/faircam/internal/cluster/node/videoenv"

// GetVideoEnvironment returns the part of the environment that the video log uses.
func (e *Env) GetVideoEnvironment() videoenv.Environment {
	return videoenv.Environment{
		Name: e.Config.Name, Scheduler: e.Config.Scheduler, Logger: e.Logger, Clock: e.Clock, Metrics: e.Metrics,
		Cipher: e.Cipher, Server: e.Server, Client: e.Client,
	}
}
