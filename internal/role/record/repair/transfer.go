package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/volume"
)

// copyProtocol carries any number of segment frames and an end frame, answered by one result.
const copyProtocol rpc.Protocol = "repair/1"

const (
	frameSegment byte = iota + 1 // an encoded header and the stored body
	frameEnd                     // empty
	frameResult                  // an error message, or empty when every segment is durable
	// The others exist since cluster.FormatVersion3.
	frameShard // the header of a segment that restores a stripe; its ciphertext follows outside TLS
	// An encoder's second row is part of recording. Chunks that are sums of ciphertext bypass TLS too.
	frameRowChunk // a header and the segment.Digest of the body, which follows
	frameRowPart  // like frameSegment, for the metadata and for sums of plaintext
)

const (
	frameTimeout = 10 * time.Second
	burstBytes   = 1 << 20
	// receiveWindowBytes bounds the received segments that are not yet durable, over all senders. A
	// segment counts as at least minSegmentWeight, which bounds their number too.
	receiveWindowBytes = 32 << 20
	minSegmentWeight   = 128 << 10
)

func (r *Repairer) isMember(name, cameraID string, epochNumber uint32) bool {
	camera, _ := r.Control.GetCamera(cameraID)
	epoch, _ := camera.GetEpoch(epochNumber)
	return slices.Contains(epoch.Nodeset, name)
}

func waitForBytes(ctx context.Context, limiter *rate.Limiter, size int) (err error) {
	for ; size > 0 && err == nil; size -= burstBytes {
		err = limiter.WaitN(ctx, min(size, burstBytes))
	}
	return err
}

func writeFrame(conn *rpc.FrameConn, kind byte, parts ...[]byte) error {
	return errors.Join(conn.SetWriteDeadline(time.Now().Add(frameTimeout)), conn.WriteFrame(kind, parts...))
}

func readFrame(conn *rpc.FrameConn) (byte, *bufferpool.Buffer, error) {
	// A sender with a low rate limit pauses between frames, so reads wait longer than writes.
	if err := conn.SetReadDeadline(time.Now().Add(6 * frameTimeout)); err != nil {
		return 0, nil, err
	}
	return conn.ReadFrame()
}

// writeSegmentFrame takes a separate body from the pool, because a connection to this node itself retains it.
func writeSegmentFrame(conn *rpc.FrameConn, kind byte, item segment.Segment) error {
	payload := segment.AppendHeader(nil, item.Header)
	if !hasSeparateBody(kind, item.Header) {
		return writeFrame(conn, kind, payload, item.Body.Bytes)
	} else if kind == frameRowChunk {
		payload = append(payload, segment.ComputeDigest(item)...)
	}
	return errors.Join(conn.SetWriteDeadline(time.Now().Add(frameTimeout)), conn.WriteFrameWithCiphertext(kind, payload, item.Body))
}

func hasSeparateBody(kind byte, header segment.Header) bool {
	return kind == frameRowChunk || kind == frameShard && header.Encrypted
}

// receivedCopy has its share of Repairer.receiveWindow.
type receivedCopy struct {
	segment.Segment
	kind   byte
	digest segment.Digest
	weight int64
}

// receiveCopy takes over the payload of a segment's frame. It waits for the rate limit and the window before it reads a
// separate body, so any number of waiting senders take no memory. An error ends the stream.
func (r *Repairer) receiveCopy(ctx context.Context, conn *rpc.FrameConn, kind byte, payload *bufferpool.Buffer) (receivedCopy, error) {
	header, rest, err := segment.ParseHeader(payload.Bytes)
	payload.Bytes = rest
	received, size := receivedCopy{Segment: segment.Segment{Header: header, Body: payload}, kind: kind}, len(rest)
	if hasSeparateBody(kind, header) {
		if size, received.digest, received.Body = int(header.Size), slices.Clone(rest), nil; header.Encrypted {
			size += segment.CipherOverhead
		}
		payload.Release()
	}
	if err == nil && (kind == frameSegment || kind == frameShard) {
		err = waitForBytes(ctx, r.receiveLimiter, size)
	}
	if received.weight = min(int64(max(size, minSegmentWeight)), receiveWindowBytes); err == nil {
		err = r.receiveWindow.Acquire(ctx, received.weight)
	}
	if err != nil || received.Body != nil {
		return received, err
	}
	if err = conn.SetReadDeadline(time.Now().Add(frameTimeout)); err == nil {
		received.Body, err = conn.ReadCiphertext(size)
	}
	if err != nil {
		r.receiveWindow.Release(received.weight)
	}
	return received, err
}

// receiveCopies stores the segments of one stream. A refused segment does not stop the later ones.
func (r *Repairer) receiveCopies(ctx context.Context, conn *rpc.FrameConn) {
	var pending sync.WaitGroup
	var firstFailure atomic.Value
	rows, hasShard := map[epochID]bool{}, false
	for {
		kind, payload, err := readFrame(conn)
		if err != nil {
			return
		}
		if !slices.Contains([]byte{frameSegment, frameShard, frameRowChunk, frameRowPart}, kind) {
			payload.Release()
			break
		}
		received, err := r.receiveCopy(ctx, conn, kind, payload)
		if err != nil {
			received.Body.Release()
			return
		}
		if isRow(received.Header) {
			rows[epochID{received.Camera, received.Epoch}] = true
		}
		hasShard = hasShard || kind == frameShard
		pending.Add(1)
		r.storeCopy(ctx, received, func(err error) {
			r.receiveWindow.Release(received.weight)
			if err != nil {
				firstFailure.CompareAndSwap(nil, err.Error())
			}
			pending.Done()
		})
	}
	pending.Wait()
	for id := range rows {
		if err := r.Stripes.LoadRow(ctx, id.Camera, id.Epoch); err != nil {
			firstFailure.CompareAndSwap(nil, err.Error())
		}
	}
	if hasShard {
		r.receivedShardAt.Store(int64(r.GetTime()))
		r.RequestRound()
	}
	message, _ := firstFailure.Load().(string)
	_ = writeFrame(conn, frameResult, []byte(message)) // The sender treats a missing result as a failure.
}

func isRow(header segment.Header) bool {
	_, _, found := volume.ParseRowName(header.Camera)
	return found
}

// storeCopy takes over the body and calls done once.
func (r *Repairer) storeCopy(ctx context.Context, received receivedCopy, done func(error)) {
	var err error
	if received.kind == frameRowChunk {
		err = received.digest.VerifyBytes(received.Segment)
	}
	if !isRow(received.Header) { // The store verifies the checksum of a row.
		err = errors.Join(err, r.checkPlacement(ctx, received.Header), r.Cipher.Verify(received.Segment))
	}
	if err != nil {
		received.Body.Release()
		done(err)
		return
	}
	isEvacuated, appendCopy := r.hasDecommissioningMember(received.Header), r.Store.AppendNewRow
	switch received.kind {
	case frameSegment:
		appendCopy = r.Store.AppendRepaired
	case frameShard:
		appendCopy = r.Store.AppendShard
	}
	appendCopy(received.Segment, func(err error) {
		if isEvacuated { // If both holders leave, this node is the source of the second copy.
			r.evacuationLimiter.Do(r.RequestRound)
		}
		done(err)
	})
}

// checkPlacement refuses a copy that readers would not look for here, or that has expired.
func (r *Repairer) checkPlacement(ctx context.Context, header segment.Header) error {
	if !r.isMember(r.Name, header.Camera, header.Epoch) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		// The sender may just have added this node.
		if err := r.Control.SyncView(ctx); !r.isMember(r.Name, header.Camera, header.Epoch) {
			return errors.Join(fmt.Errorf("node %q is not in the nodeset of epoch %d", r.Name, header.Epoch), err)
		}
	}
	camera, _ := r.Control.GetCamera(header.Camera)
	isHeld := slices.ContainsFunc(camera.Holds, func(hold cluster.Hold) bool {
		return volume.GetHoldBounds(hold.Interval).Overlaps(header.Interval())
	})
	if isHeld {
		return nil
	}
	if header.End <= r.Control.GetSettings().ResolveCamera(&camera).ExpiryTime {
		return fmt.Errorf("segment %s has expired", segment.FormatID(header.Epoch, header.Sequence))
	}
	if r.hasDecommissioningMember(header) {
		return nil
	}
	return r.checkReservation(ctx, int64(header.Size))
}

func (r *Repairer) hasDecommissioningMember(header segment.Header) bool {
	camera, _ := r.Control.GetCamera(header.Camera)
	epoch, _ := camera.GetEpoch(header.Epoch)
	return slices.ContainsFunc(epoch.Nodeset, func(name string) bool {
		member, _ := r.Control.GetNode(name)
		return member.State == cluster.NodeDecommissioning
	})
}
