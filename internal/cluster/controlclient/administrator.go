package controlclient

import (
	"context"

	"github.com/faircam/faircam/internal/cluster/controlclient/controlenv"
)

// AdministratorName is the name in the certificate of a client from ConnectAdministrator. A
// leader does not wait for a heartbeat from it.
const AdministratorName = "backup"

// ConnectAdministrator returns a client for a short-lived tool, such as backup. It uses only the control
// node at address, and neither registers a node, sends heartbeats nor persists its view. Of env it
// needs Role, Client, Logger and a synchronized Clock.
func ConnectAdministrator(env controlenv.Environment, address string) *Client {
	lifetime, cancel := context.WithCancel(context.Background())
	c := &Client{env: env, role: env.Role, view: newView(), cancel: cancel}
	c.router = newRouter(lifetime, address)
	c.lastReply.Store(&receivedReply{route: c.router.current.Load()})
	c.group.Go(func() { c.watchView(lifetime) })
	return c
}
