package companion

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/base/subprocess"
)

const (
	programName = "faircam-companion"
	// startTimeout covers loading a model of several hundred MB on a busy machine.
	startTimeout = time.Minute
	// CallTimeout is the time without a reply after which a decoder or a model has hung.
	CallTimeout = 10 * time.Second
	// timerSlack keeps the Go runtime's monitor thread from waking every 20 µs during a library call. A companion has no
	// timer of its own.
	timerSlack = time.Second
)

// ErrUnavailable means that the companion or a library that it needs is missing or refuses its
// arguments. Starting it again gives the same result.
var ErrUnavailable = errors.New(programName + " cannot start")

// Process is a running companion. It is not safe for concurrent use.
type Process struct {
	command *exec.Cmd
	cancel  context.CancelFunc
	stderr  subprocess.TailBuffer
	endpoint
}

func findProgram() (string, error) {
	if executable, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(executable), programName)); err == nil {
			return path, nil
		}
	}
	return exec.LookPath(programName)
}

type niceKey struct{}

// WithNice returns a context whose companions run with the given nice value.
func WithNice(ctx context.Context, nice int) context.Context {
	return context.WithValue(ctx, niceKey{}, nice)
}

// Start runs the companion that is beside this executable or on the PATH, and waits until it is ready.
// The process is killed when ctx ends.
func Start(ctx context.Context, arguments ...string) (*Process, error) {
	path, err := findProgram()
	if err != nil {
		return nil, fmt.Errorf("%w: install it in the directory of faircam (%w)", ErrUnavailable, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	p := &Process{command: exec.CommandContext(ctx, path, arguments...), cancel: cancel}
	subprocess.BindToParent(p.command)
	p.command.Env = append(subprocess.ListPublicEnvironment(), "GOMAXPROCS=1")
	p.command.Stderr, p.command.WaitDelay = &p.stderr, time.Second
	if err := p.startCommand(ctx); err != nil {
		p.Close()
		if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOEXEC) { // such as a system without glibc
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		return nil, err
	}
	var first greeting
	_ = p.input.SetDeadline(time.Now().Add(startTimeout))
	if _, err := p.readMessage(&first); err != nil {
		return nil, p.closeWithError(err)
	}
	if first.Error != "" {
		p.Close()
		return nil, fmt.Errorf("%w: %s", ErrUnavailable, first.Error)
	}
	if nice, found := ctx.Value(niceKey{}).(int); found && nice > 0 {
		// This covers every thread. It fails only if the process has inherited a higher value.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, p.GetPID(), nice)
	}
	return p, nil
}

// startCommand connects p.endpoint to the command and starts it. The pipes are closed when ctx ends.
func (p *Process) startCommand(ctx context.Context) error {
	memory, err := subprocess.CreateMemoryFile(2 * maxPartSize)
	if err != nil {
		return err
	}
	defer memory.Close()
	childInput, output, requestError := os.Pipe()
	input, childOutput, replyError := os.Pipe()
	defer childInput.Close()
	defer childOutput.Close()
	p.input, p.output = input, output
	context.AfterFunc(ctx, func() { _, _ = input.Close(), output.Close() })
	if err := errors.Join(requestError, replyError, p.mapMemory(int(memory.Fd()), false)); err != nil {
		return err
	}
	p.command.Stdin, p.command.ExtraFiles = childInput, []*os.File{childOutput, memory}
	return subprocess.StartWithTimerSlack(p.command, timerSlack)
}

// GetPID returns the process's ID, which is also that of its process group.
func (p *Process) GetPID() int { return p.command.Process.Pid }

// Call sends a request and decodes the reply. The returned payload is valid until the next call or Close. After an
// error the process has been stopped.
func (p *Process) Call(request any, payload []byte, reply any) ([]byte, error) {
	deadline := time.Now().Add(CallTimeout)
	_, _ = p.input.SetReadDeadline(deadline), p.output.SetWriteDeadline(deadline)
	err := p.writeMessage(request, payload)
	if err == nil {
		payload, err = p.readMessage(reply)
	}
	if err != nil {
		return nil, p.closeWithError(err)
	}
	return payload, nil
}

// Close kills the process and waits for it.
func (p *Process) Close() {
	p.cancel()
	_ = p.command.Wait()
	_ = unix.Munmap(p.memory) // It fails only for nil.
	p.memory, p.inputArea, p.outputArea = nil, nil, nil
}

func (p *Process) closeWithError(cause error) error {
	p.Close()
	return fmt.Errorf("%s failed (%w; %v; output %q)", programName, cause, p.command.ProcessState, p.stderr.String())
}
