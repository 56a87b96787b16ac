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
	// These are like frameSegment, since cluster.FormatVersion3.
	frameShard  // a segment that restores a stripe
	frameNewRow // a chunk of an encoder's second row, which is part of recording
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
		if kind != frameSegment && kind != frameShard && kind != frameNewRow {
			payload.Release()
			break
		}
		if header, _, _ := segment.ParseHeader(payload.Bytes); isRow(header) {
			rows[epochID{header.Camera, header.Epoch}] = true
		}
		hasShard = hasShard || kind == frameShard
		pending.Add(1)
		r.storeCopy(ctx, kind, payload, func(err error) {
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

// storeCopy takes over payload and calls done once.
func (r *Repairer) storeCopy(ctx context.Context, kind byte, payload *bufferpool.Buffer, done func(error)) {
	header, body, err := segment.ParseHeader(payload.Bytes)
	payload.Bytes = body
	item, weight := segment.Segment{Header: header, Body: payload}, int64(max(len(body), minSegmentWeight))
	if err == nil && !isRow(header) { // The store verifies the checksum of a row.
		err = errors.Join(r.checkPlacement(ctx, header), r.Cipher.Verify(item))
	}
	if err == nil && kind != frameNewRow {
		err = waitForBytes(ctx, r.receiveLimiter, len(body))
	}
	if err == nil {
		err = r.receiveWindow.Acquire(ctx, weight)
	}
	if err != nil {
		payload.Release()
		done(err)
		return
	}
	isEvacuated := r.hasDecommissioningMember(header)
	appendCopy := r.Store.AppendShard
	switch kind {
	case frameSegment:
		appendCopy = r.Store.AppendRepaired
	case frameNewRow:
		appendCopy = r.Store.AppendNewRow
	}
	appendCopy(item, func(err error) {
		r.receiveWindow.Release(weight)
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
