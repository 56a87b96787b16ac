package videolog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// ErrNotBlocked means that a seal is not what keeps a camera's writer from writing.
var ErrNotBlocked = errors.New("the camera's writer is not waiting for a seal")

// RemoteHandle locates an unacknowledged segment on the record nodes.
type RemoteHandle struct {
	Epoch    uint32   `cbor:"1,keyasint"`
	Sequence uint64   `cbor:"2,keyasint"`
	Nodes    []string `cbor:"3,keyasint"`
}

// remoteSpool is an import epoch that is sealed as empty from the start. Readers therefore ignore its segments,
// repair copies them only for a decommission, and it excludes no import.
type remoteSpool struct {
	mutex sync.Mutex
	// blockedEpoch is the writer's epoch when epoch was opened. Control replaces that if its nodeset is outdated.
	blockedEpoch uint32
	epoch        cluster.Epoch
	lastSequence uint64
	// leavingCount is the result of countLeavingMembers when epoch was opened.
	leavingCount int
}

// StoreRemotely stores an unacknowledged plaintext segment on a write quorum of record nodes, for a writer that
// cannot seal its predecessor's epoch. It does not take the reference to the body. The copies expire like any video.
func (s *Sender) StoreRemotely(ctx context.Context, plaintext segment.Segment) (RemoteHandle, error) {
	epoch, sequence, err := s.allocateRemoteSequence(ctx, plaintext.Camera)
	if err != nil {
		return RemoteHandle{}, err
	}
	stored := plaintext
	stored.Epoch, stored.Sequence, stored.Watermark = epoch.Number, sequence, 0
	stored.Body.Retain()
	s.reader.cipher.Encrypt(&stored)
	defer stored.Body.Release()
	holders, err := s.copyToQuorum(ctx, epoch, stored)
	return RemoteHandle{Epoch: epoch.Number, Sequence: sequence, Nodes: holders}, err
}

// IsBlocked reports whether the camera's writer waits for a seal although other record nodes work. StoreRemotely
// requires that.
func (s *Sender) IsBlocked(camera string) (isBlocked bool) {
	s.runCore(func() { _, isBlocked = s.core.FindBlockedEpoch(camera) })
	return isBlocked
}

// LoadRemotely returns the plaintext that StoreRemotely took. After ErrUnavailable a later call may succeed.
func (s *Sender) LoadRemotely(ctx context.Context, cameraID string, handle RemoteHandle) (segment.Segment, error) {
	id := segment.Header{Camera: cameraID, Epoch: handle.Epoch, Sequence: handle.Sequence, End: clock.MaxTime}
	holders := protocol.ListMembers(s.control, cluster.Epoch{Nodeset: handle.Nodes})
	camera, _ := s.control.GetCamera(cameraID)
	if epoch, _ := camera.GetEpoch(handle.Epoch); slices.ContainsFunc(handle.Nodes, func(name string) bool {
		return !slices.Contains(epoch.Nodeset, name) || !slices.Contains(holders, name)
	}) { // The decommission of a holder has copied the segment to another member.
		holders = append(holders, protocol.ListMembers(s.control, cluster.Epoch{Nodeset: epoch.ListOtherMembers(handle.Nodes)})...)
	}
	loaded, err := s.reader.readFromNodes(ctx, id, cluster.FormatEncrypted, holders, s.reader.hedgeBudget)
	loaded.Epoch, loaded.Sequence = 0, 0
	return loaded, err
}

func (s *Sender) allocateRemoteSequence(ctx context.Context, camera string) (cluster.Epoch, uint64, error) {
	var blockedEpoch uint32
	var isBlocked bool
	s.runCore(func() { blockedEpoch, isBlocked = s.core.FindBlockedEpoch(camera) })
	if !isBlocked {
		s.remoteSpools.Delete(camera)
		return cluster.Epoch{}, 0, ErrNotBlocked
	}
	value, _ := s.remoteSpools.LoadOrStore(camera, &remoteSpool{})
	spool := value.(*remoteSpool)
	spool.mutex.Lock()
	defer spool.mutex.Unlock()
	if spool.blockedEpoch != blockedEpoch || s.countLeavingMembers(spool.epoch) > spool.leavingCount {
		_, epoch, err := s.control.OpenImportEpoch(ctx, camera)
		if err == nil {
			_, err = s.control.CommitSeal(ctx, camera, epoch.Number, cluster.Seal{})
		}
		if err != nil {
			return cluster.Epoch{}, 0, fmt.Errorf("open an epoch for the spool of camera %q: %w", camera, err)
		}
		spool.blockedEpoch, spool.epoch, spool.lastSequence = blockedEpoch, epoch, 0
		spool.leavingCount = s.countLeavingMembers(epoch)
	}
	spool.lastSequence++
	return spool.epoch, spool.lastSequence, nil
}

// countLeavingMembers counts the members whose decommission may not see a further segment.
func (s *Sender) countLeavingMembers(epoch cluster.Epoch) (count int) {
	for _, name := range epoch.Nodeset {
		if member, _ := s.control.GetNode(name); member.IsLeaving() {
			count++
		}
	}
	return count
}

// copyToQuorum asks the members in turn, and one more after each failure or usefulAnswerTimeout.
func (s *Sender) copyToQuorum(ctx context.Context, epoch cluster.Epoch, stored segment.Segment) (holders []string,
	_ error) {
	status := s.GetStatus()
	isAvoided := func(member string) bool {
		return slices.Contains(status.UnreachableNodes, member) || slices.Contains(status.SlowNodes, member)
	}
	remaining := slices.DeleteFunc(slices.Clone(epoch.Nodeset), isAvoided)
	remaining = append(remaining, epoch.ListOtherMembers(remaining)...)
	answers, pendingCount, lastMessage := make(chan answer, len(remaining)), 0, ""
	askNextMember := func(others []string) (asked []string) {
		index := slices.IndexFunc(remaining, func(member string) bool {
			return len(others) == 0 || epoch.HasWriteQuorum([]string{others[0], member})
		})
		if index >= 0 {
			asked = []string{remaining[index]}
			remaining = slices.Delete(remaining, index, index+1)
			request := protocol.Request{Kind: protocol.KindCopy, Camera: stored.Camera, Epoch: stored.Epoch, Segment: stored}
			stored.Body.Retain()
			s.client.Call(asked[0], request, func(response protocol.Response) { answers <- answer{asked[0], response} })
			pendingCount++
		}
		return asked
	}
	askNextMember(askNextMember(nil))
	for pendingCount > 0 && !epoch.HasWriteQuorum(holders) {
		select {
		case received := <-answers:
			pendingCount--
			if received.Status == protocol.StatusOK {
				holders = append(holders, received.node)
			} else {
				lastMessage = received.node + ": " + received.Message
			}
			if pendingCount == 0 && !epoch.HasWriteQuorum(holders) {
				askNextMember(holders)
			}
		case <-time.After(usefulAnswerTimeout):
			askNextMember(holders)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if !epoch.HasWriteQuorum(holders) {
		return nil, fmt.Errorf("no write quorum of %v stored the segment; the last error is from %s", epoch.Nodeset,
			lastMessage)
	}
	return holders, nil
}
