package launcher

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/pki"
)

const (
	stateFileName = "launcher.json"
	stateVersion  = 1
	// Ports lie below the ephemeral range, which tuned systems start at 16384, so that no outgoing
	// connection takes a stopped node's port.
	firstPort = 2048
	portCount = 16384 - firstPort
)

// state is what a cluster keeps between runs, outside its nodes' data directories.
type state struct {
	Version    int                       `json:"version"`
	Authority  *pki.Authority            `json:"authority"`
	AdminToken string                    `json:"admin_token"`
	Addresses  map[string]string         `json:"addresses"` // by NODE/PURPOSE
	NodeNames  map[cluster.Role][]string `json:"node_names"`

	nextPort int
}

func loadState(directory string) (*state, error) {
	loaded := &state{Version: stateVersion, Addresses: map[string]string{}, nextPort: rand.IntN(portCount)}
	path := filepath.Join(directory, stateFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		loaded.Authority, loaded.AdminToken, err = pki.NewAuthority()
		return loaded, err
	}
	if err == nil {
		err = json.Unmarshal(data, loaded)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if loaded.Version != stateVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d: use the release that wrote it", path, loaded.Version, stateVersion)
	}
	return loaded, nil
}

// setNodes records the nodes of this run. It refuses a change that would hide stored data.
func (s *state) setNodes(specs []NodeSpec) error {
	names := map[cluster.Role][]string{}
	for _, spec := range specs {
		names[spec.Role] = append(names[spec.Role], spec.Name)
	}
	if previous, count := len(s.NodeNames[cluster.RoleControl]), len(names[cluster.RoleControl]); previous > 0 && count != previous {
		return fmt.Errorf("--control is %d but --data-dir holds a cluster with %d: use --control %[2]d or another directory", count, previous)
	}
	if previous, count := len(s.NodeNames[cluster.RoleRecord]), len(names[cluster.RoleRecord]); count < previous {
		return fmt.Errorf("--record is %d but --data-dir holds recordings on %d nodes: use at least --record %[2]d or another directory", count, previous)
	}
	s.NodeNames = names
	return nil
}

// allocateAddress returns the loopback address that key had in the last run while that is free, and
// otherwise a new one.
func (s *state) allocateAddress(key string) (string, error) {
	if address := s.Addresses[key]; address != "" && CheckAddress(address) == nil {
		return address, nil
	}
	allocated := slices.Collect(maps.Values(s.Addresses))
	for range portCount {
		s.nextPort = (s.nextPort + 1) % portCount
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+s.nextPort)
		if !slices.Contains(allocated, address) && CheckAddress(address) == nil {
			s.Addresses[key] = address
			return address, nil
		}
	}
	return "", fmt.Errorf("no loopback port from %d to %d is free", firstPort, firstPort+portCount-1)
}

// CheckAddress returns an error unless a listener can bind address now.
func CheckAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

func writePrivateJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o600)
}
