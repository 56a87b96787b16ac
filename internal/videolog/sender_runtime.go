package videolog

import (
	"errors"
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// senderRuntime implements protocol.Runtime. Its methods are called with the sender's mutex held.
type senderRuntime struct {
	*Sender
	protocol.Directory
}

func (r senderRuntime) GetUptime() time.Duration { return time.Since(r.startedAt) }

func (r senderRuntime) GetClusterTime() clock.Time { return r.env.Clock.Now() }

func (r senderRuntime) Call(node string, request protocol.Request, done func(protocol.Response)) {
	r.client.Call(node, request, r.wrapCallback(node, request.Camera, done))
}

func (r senderRuntime) Send(node string, request protocol.Request, sent func(), done func(protocol.Response)) {
	r.client.Send(node, request, func() { r.runCore(sent) }, r.wrapCallback(node, request.Camera, done))
}

func (r senderRuntime) RunConcurrently(work, done func()) {
	r.startTask(func() {
		work()
		r.runCore(done)
	})
}

func (r senderRuntime) wrapCallback(node, camera string, done func(protocol.Response)) func(protocol.Response) {
	return func(response protocol.Response) {
		if response.Message != "" {
			r.logFailure(node, camera, response.Message)
		}
		r.runCore(func() { done(response) })
	}
}

func (r senderRuntime) OpenEpoch(id string, isImport bool, done func(cluster.Camera, cluster.Epoch, error)) {
	openEpoch := r.control.OpenEpoch
	if isImport {
		openEpoch = r.control.OpenImportEpoch
	}
	r.startTask(func() {
		defer r.observeTakeoverPhase("open_epoch", time.Now())
		camera, epoch, err := openEpoch(r.ctx, id)
		if err == nil && isImport {
			r.markUnproposed(id, epoch)
		}
		err = r.classifyError(id, err)
		r.runCore(func() { done(camera, epoch, err) })
	})
}

func (r senderRuntime) CommitSeal(camera string, epoch uint32, seal cluster.Seal, done func(cluster.Seal, error)) {
	r.startTask(func() {
		defer r.observeTakeoverPhase("commit_seal", time.Now())
		var stored cluster.Seal
		err := r.startProposal(camera, epoch, seal)
		if err == nil {
			stored, err = r.control.CommitSeal(r.ctx, camera, epoch, seal)
		}
		err = r.classifyError(camera, err)
		r.runCore(func() { done(stored, err) })
	})
}

func (r senderRuntime) startTask(task func()) {
	if r.ctx.Err() == nil {
		r.group.Go(task)
	}
}

// classifyError marks the failures of control calls that a retry cannot fix.
func (r senderRuntime) classifyError(camera string, err error) error {
	if errors.Is(err, controlclient.ErrNotOwner) || errors.Is(err, controlclient.ErrNotFound) {
		return fmt.Errorf("%w: %w", protocol.ErrRejected, err)
	}
	if err != nil {
		r.logFailure("control", camera, err.Error())
	}
	return err
}

func (r senderRuntime) logFailure(peer, camera, message string) {
	if r.ctx.Err() == nil {
		r.failureCount.Add(1)
		r.logLimit.Do(func() {
			r.env.Logger.Warn("replication request failed", "peer", peer, "camera", camera, "error", message)
		})
	}
}
