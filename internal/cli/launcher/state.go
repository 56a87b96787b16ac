package launcher

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
)

const (
	stateFileName = "launcher.json"
	stateVersion  = 1
)

// state is what a cluster keeps between runs, outside its nodes' data directories.
type state struct {
	Version    int                       `json:"version"`
	Authority  *pki.Authority            `json:"authority"`
	AdminToken string                    `json:"admin_token"`
	Addresses  map[string]string         `json:"addresses"` // by NODE/PURPOSE
	NodeNames  map[cluster.Role][]string `json:"node_names"`
}

func loadState(directory, cellName string) (*state, error) {
	loaded := &state{Version: stateVersion, Addresses: map[string]string{}}
	path := filepath.Join(directory, stateFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		loaded.Authority, loaded.AdminToken, err = pki.NewCellAuthority(cellName)
		return loaded, err
	}
	if err == nil {
		err = json.Unmarshal(data, loaded)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if loaded.Version != stateVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d: use the release that wrote it", path, loaded.Version,
			stateVersion)
	}
	if stored := pki.GetCellName(loaded.Authority.Root.Certificate); stored != cellName {
		return nil, fmt.Errorf("--cell is %q but the cluster in %s was created with %q: repeat that, or use another directory",
			cellName, directory, stored)
	}
	return loaded, nil
}

// setNodes records the nodes of this run. It refuses a change that would hide stored data.
func (s *state) setNodes(specs []NodeSpec) error {
	names := map[cluster.Role][]string{}
	for _, spec := range specs {
		names[spec.Role] = append(names[spec.Role], spec.Name)
	}
	if previous, count := len(s.NodeNames[cluster.RoleControl]), len(names[cluster.RoleControl]); previous > 0 &&
		count != previous {
		return fmt.Errorf("--control is %d but --data-dir holds a cluster with %d: use --control %[2]d or another directory",
			count, previous)
	}
	if previous, count := len(s.NodeNames[cluster.RoleRecord]), len(names[cluster.RoleRecord]); count < previous {
		return fmt.Errorf(
			"--record is %d but --data-dir holds recordings on %d nodes: use at least --record %[2]d or --machines %[2]d, "+
				"or another directory",
			count, previous)
	}
	s.NodeNames = names
	return nil
}

func writePrivateJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o600)
}
