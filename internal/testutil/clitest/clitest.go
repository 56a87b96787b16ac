// Package clitest runs the real faircam binary in tests, as a user's shell would.
package clitest

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/subprocess"
	"github.com/faircam/faircam/internal/testutil/launchertest"
)

const waitTimeout = 60 * time.Second

// Shell runs commands in a temporary directory, without the caller's FAIRCAM_ variables.
type Shell struct {
	Executable  string
	Directory   string
	t           testing.TB
	environment []string
	input       string
}

// NewShell returns a shell that is connected to no cluster.
func NewShell(t testing.TB) Shell {
	environment := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "FAIRCAM_") })
	return Shell{t: t, Executable: launchertest.GetExecutable(t), Directory: t.TempDir(), environment: environment}
}

// WithEnvironment returns a shell with more KEY=value pairs.
func (s Shell) WithEnvironment(entries ...string) Shell {
	s.environment = slices.Concat(s.environment, entries)
	return s
}

// WithGateway returns a shell whose commands call the given gateways.
func (s Shell) WithGateway(urls, token string) Shell {
	return s.WithEnvironment("FAIRCAM_URL="+urls, "FAIRCAM_TOKEN="+token)
}

// WithInput returns a shell whose commands read input.
func (s Shell) WithInput(input string) Shell {
	s.input = input
	return s
}

// GetPath returns the path of a file in the working directory.
func (s Shell) GetPath(name string) string { return filepath.Join(s.Directory, name) }

// WriteFile writes a file in the working directory.
func (s Shell) WriteFile(name, content string) {
	require.NoError(s.t, os.WriteFile(s.GetPath(name), []byte(content), 0o600))
}

// ReadFile reads a file in the working directory.
func (s Shell) ReadFile(name string) string {
	content, err := os.ReadFile(s.GetPath(name))
	require.NoError(s.t, err)
	return string(content)
}

// RequirePrivateFile requires that a file has mode 0600.
func (s Shell) RequirePrivateFile(name string) {
	info, err := os.Stat(s.GetPath(name))
	require.NoError(s.t, err)
	require.Equal(s.t, os.FileMode(0o600), info.Mode(), name)
}

func (s Shell) buildCommand(arguments []string) *exec.Cmd {
	command := exec.Command(s.Executable, arguments...)
	command.Dir, command.Env, command.Stdin = s.Directory, s.environment, strings.NewReader(s.input)
	subprocess.BindToParent(command)
	return command
}

// Try returns a command's standard output and standard error.
func (s Shell) Try(arguments ...string) (output, errorOutput string, err error) {
	var stdout, stderr bytes.Buffer
	command := s.buildCommand(arguments)
	command.Stdout, command.Stderr = &stdout, &stderr
	err = command.Run()
	return stdout.String(), stderr.String(), err
}

// Run requires that a command succeeds, and returns its standard output.
func (s Shell) Run(arguments ...string) string {
	s.t.Helper()
	output, errorOutput, err := s.Try(arguments...)
	require.NoError(s.t, err, "faircam %q: %s%s", arguments, output, errorOutput)
	return output
}

// RunFailing requires that a command fails, and returns its standard error.
func (s Shell) RunFailing(arguments ...string) string {
	s.t.Helper()
	output, errorOutput, err := s.Try(arguments...)
	require.Error(s.t, err, "faircam %q: %s", arguments, output)
	require.NotContains(s.t, errorOutput, "goroutine ")
	return errorOutput
}

// RunJSON is Run with --json, decoded.
func RunJSON[T any](s Shell, arguments ...string) (result T) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.Run(slices.Concat(arguments, []string{"--json"})...)), &result))
	return result
}

// Start runs a command in the background with all its output in the file logName. stop, which is also
// called when the test ends, sends SIGTERM and requires exit status 0.
func (s Shell) Start(logName string, arguments ...string) (stop func()) {
	logFile, err := os.Create(s.GetPath(logName))
	require.NoError(s.t, err)
	defer logFile.Close()
	command := s.buildCommand(arguments)
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(s.t, command.Start())
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit
		assert.NoError(s.t, command.Wait())
		if s.t.Failed() {
			s.t.Log(s.ReadFile(logName))
		}
	})
	s.t.Cleanup(stop)
	return stop
}

// WaitUntil polls condition for up to a minute.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(200 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout until %s", description)
	}
}
