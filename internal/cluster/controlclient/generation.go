package controlclient

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient/controlenv"
)

const generationFileName = "control-generation.json"

// ReadGeneration returns the generation in the file at path, or the zero value if there is no such file.
func ReadGeneration(path string) (generation cluster.ControlGeneration, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &generation)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return generation, fmt.Errorf("read the control generation from %s: %w", path, err)
	}
	return generation, nil
}

// WriteGeneration replaces the file at path atomically and durably.
func WriteGeneration(path string, generation cluster.ControlGeneration) error {
	data, err := json.Marshal(generation)
	if err == nil {
		err = renameio.WriteFile(path, data, 0o600)
	}
	if err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// generationStore has the highest control generation that the node has seen.
type generationStore struct {
	generation atomic.Pointer[cluster.ControlGeneration]
}

func (s *generationStore) getGeneration() cluster.ControlGeneration {
	if generation := s.generation.Load(); generation != nil {
		return *generation
	}
	return cluster.ControlGeneration{}
}

// loadGeneration continues after an error, because the next heartbeat reply restores the generation.
func (s *generationStore) loadGeneration(env controlenv.Environment) {
	generation, err := ReadGeneration(filepath.Join(env.DataDirectory, generationFileName))
	if err != nil {
		env.Logger.Warn("ignoring the stored control generation", "error", err)
	}
	s.generation.Store(&generation)
}

// adoptGeneration stores the generation of a heartbeat reply if it is higher than the node's.
func (s *generationStore) adoptGeneration(env controlenv.Environment, generation cluster.ControlGeneration) {
	if generation.Number <= s.getGeneration().Number {
		return
	}
	s.generation.Store(&generation)
	if err := WriteGeneration(filepath.Join(env.DataDirectory, generationFileName), generation); err != nil {
		env.Logger.Warn("the control generation is not stored", "error", err)
	}
}
