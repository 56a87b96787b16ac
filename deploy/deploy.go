// Package deploy holds the files with which a cluster is packaged and monitored.
package deploy

import _ "embed" // for go:embed

// SystemdUnit is the template unit that runs one node from /usr/bin/faircam.
//
//go:embed systemd/faircam@.service
var SystemdUnit string
