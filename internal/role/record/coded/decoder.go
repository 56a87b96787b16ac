package coded

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/parity"
	"github.com/faircam/faircam/internal/role/record/volume"
	"github.com/faircam/faircam/internal/videolog/protocol"
	"github.com/faircam/faircam/internal/videolog/transport"
)

const (
	// decodeTimeout lets a reader try the other row before its own call times out.
	decodeTimeout     = transport.CallTimeout / 2
	cachedSourceCount = 4096
)

// Decoder rebuilds bytes of a stripe from the other shards. It fetches only whole copies, so decoding cannot recurse. It
// implements protocol.CodedStore.
type Decoder struct {
	*Index
	name      string // of this node
	directory protocol.Directory
	// Repair has connections of its own, so that a viewer's reads do not queue behind it.
	clients map[protocol.ReadMode]*transport.Client
	// sources has the node that served the last segment of an epoch or a row.
	sources *lru.Cache[parity.EpochID, string]
}

// NewDecoder returns the decoder of the node with that name. The caller closes it.
func NewDecoder(index *Index, name string, client *rpc.Client, directory protocol.Directory) *Decoder {
	sources, _ := lru.New[parity.EpochID, string](cachedSourceCount) // It fails only for a size below 1.
	return &Decoder{Index: index, name: name, directory: directory, sources: sources, clients: map[protocol.ReadMode]*transport.Client{
		0: transport.NewClient(client, directory), protocol.ReadForRepair: transport.NewClient(client, directory),
	}}
}

// Close closes the decoder's connections.
func (d *Decoder) Close() {
	for _, client := range d.clients {
		client.Close()
	}
}

// Read implements protocol.CodedStore.
func (d *Decoder) Read(ctx context.Context, mode protocol.ReadMode, camera string, epoch uint32, sequence uint64) (segment.Segment, error) {
	if mode == protocol.ReadForRepair {
		return d.store.ReadForRepair(ctx, camera, epoch, sequence)
	}
	ctx, cancel := context.WithTimeout(ctx, decodeTimeout)
	defer cancel()
	id, failures := parity.EpochID{Camera: camera, Epoch: epoch}, error(nil)
	for _, piece := range d.listPiecesWith(camera, epoch, sequence) {
		manifest, err := d.GetManifest(ctx, piece.stripe)
		var body []byte
		if err == nil {
			column, bytes, _ := manifest.Locate(id, sequence)
			body, err = d.rebuildRange(ctx, shardRange{manifest, column, bytes, 0})
		}
		if err == nil {
			return segment.Segment{Header: manifest.FindEntry(id, sequence).Header, Body: bufferpool.Copy(body)}, nil
		}
		failures = errors.Join(failures, err)
	}
	return segment.Segment{}, fmt.Errorf("decode segment %s of camera %q: %w", segment.FormatID(epoch, sequence), camera,
		cmp.Or(failures, volume.ErrNotFound))
}

// FetchManifest reads the manifest of a row on another node.
func (d *Decoder) FetchManifest(ctx context.Context, node, name string, row int) (*parity.Manifest, error) {
	read := func(ctx context.Context, name string, row uint32, sequence uint64) (segment.Segment, error) {
		item := d.readCopy(ctx, node, protocol.Request{Kind: protocol.KindRead, Camera: name, Epoch: row, Sequence: sequence, Mode: protocol.ReadForRepair})
		if item.Body == nil {
			return item, fmt.Errorf("node %q does not return chunk %d of row %d of stripe %q", node, sequence, row, name)
		}
		return item, nil
	}
	summary, err := readSummary(ctx, read, name, uint32(row))
	if err != nil {
		return nil, err
	}
	return readManifest(ctx, read, summary, uint32(row))
}

// shardRange is bytes of a column or, after the columns, of a row.
type shardRange struct {
	manifest *parity.Manifest
	shard    int
	bytes    parity.Range
	mode     protocol.ReadMode // of the reads of whole copies
}

// ReadForRepair returns bytes of a shard, from its holders or else from the other shards. In a column, bytes consists of
// whole entries. The caller releases the result. readBytes estimates what was read for it.
func (d *Decoder) ReadForRepair(ctx context.Context, manifest *parity.Manifest, shard int,
	bytes parity.Range) (_ *bufferpool.Buffer, readBytes int64, _ error) {
	selected := shardRange{manifest, shard, bytes, protocol.ReadForRepair}
	if parts := d.fetchShard(ctx, selected); parts != nil {
		defer releaseSegments(parts)
		return joinParts(selected, parts), bytes.Size, nil
	}
	data, err := d.rebuildRange(ctx, selected)
	if err != nil {
		return nil, 0, err
	}
	return bufferpool.Copy(data), bytes.Size * int64(len(manifest.Columns)+1), nil
}

// joinParts returns the selected bytes of a row, or of whole entries, from the result of fetchShard.
func joinParts(selected shardRange, parts []segment.Segment) *bufferpool.Buffer {
	joined, skippedBytes := bufferpool.Get(int(selected.bytes.Size)), int64(0)
	if selected.shard >= len(selected.manifest.Columns) {
		skippedBytes = selected.bytes.Offset % ChunkSize
	}
	rest := joined.Bytes
	for _, part := range parts {
		rest, skippedBytes = rest[copy(rest, part.Body.Bytes[skippedBytes:]):], 0
	}
	return joined
}

func releaseSegments(segments []segment.Segment) {
	for _, item := range segments {
		item.Body.Release()
	}
}

// rebuildRange asks for every other shard, which is one more than it needs, and uses those that are complete first.
func (d *Decoder) rebuildRange(ctx context.Context, target shardRange) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type fetchedShard struct {
		shardRange
		parts []segment.Segment
	}
	columnCount, results := len(target.manifest.Columns), make(chan fetchedShard)
	for shard := range columnCount + parity.RowCount {
		if selected := target; shard != target.shard {
			selected.shard = shard
			go func() {
				parts := d.fetchShard(ctx, selected)
				select {
				case results <- fetchedShard{selected, parts}:
				case <-ctx.Done():
					releaseSegments(parts)
				}
			}()
		}
	}
	bodies, rows, completeCount := map[*parity.Entry][]byte{}, [parity.RowCount][]byte{}, 0
	for pendingCount := columnCount + parity.RowCount - 1; pendingCount > 0 && completeCount < columnCount; pendingCount-- {
		var result fetchedShard
		select {
		case result = <-results:
		case <-ctx.Done():
			return nil, fmt.Errorf("read the shards of stripe %x: %w", target.manifest.ID, ctx.Err())
		}
		if result.parts == nil {
			continue
		}
		defer releaseSegments(result.parts)
		if completeCount++; result.shard >= columnCount {
			row := joinParts(result.shardRange, result.parts)
			defer row.Release()
			rows[result.shard-columnCount] = row.Bytes
			continue
		}
		entries := target.manifest.ListEntries(result.shard, target.bytes)
		for index := range entries {
			bodies[&entries[index]] = result.parts[index].Body.Bytes
		}
	}
	source := parity.Source{
		GetBody: func(entry *parity.Entry) []byte { return bodies[entry] }, GetRow: func(row int) []byte { return rows[row] },
	}
	if target.shard >= columnCount {
		return target.manifest.RebuildRow(target.shard-columnCount, target.bytes, source)
	}
	return target.manifest.RebuildBodies(target.shard, target.bytes, source)
}

// storedPart is a segment or a chunk of a row, with the node that had it first.
type storedPart struct {
	parity.EpochID
	sequence    uint64
	firstHolder string
	// membersOf is an epoch whose nodeset has every holder.
	membersOf parity.EpochID
	isIntact  func(segment.Segment) bool
}

func listStoredParts(selected shardRange) (parts []storedPart) {
	m := selected.manifest
	if row := selected.shard - len(m.Columns); row >= 0 {
		end := selected.bytes.Offset + selected.bytes.Size
		for offset := selected.bytes.Offset / ChunkSize * ChunkSize; offset < end; offset += ChunkSize {
			parts = append(parts, storedPart{
				parity.EpochID{Camera: getRowName(&m.Stripe), Epoch: uint32(row)}, getChunkSequence(offset), m.FirstRowHolders[row],
				m.Columns[0][0].EpochID, func(item segment.Segment) bool {
					return int64(len(item.Body.Bytes)) == min(ChunkSize, m.RowBytes-offset) && segment.ComputeChecksum(item.Body.Bytes) == item.CRC32C
				},
			})
		}
		return parts
	}
	for _, entry := range m.ListEntries(selected.shard, selected.bytes) {
		id := parity.EpochID{Camera: entry.Camera, Epoch: entry.Epoch}
		parts = append(parts, storedPart{id, entry.Sequence, entry.FirstHolder, id, func(item segment.Segment) bool {
			return entry.MatchesBody(item.Body.Bytes)
		}})
	}
	return parts
}

// fetchShard returns the verified segments or chunks that overlap the selected bytes, or nil if one is missing.
func (d *Decoder) fetchShard(ctx context.Context, selected shardRange) []segment.Segment {
	parts := listStoredParts(selected)
	segments := make([]segment.Segment, len(parts))
	var fetches sync.WaitGroup
	for index, part := range parts {
		fetches.Go(func() { segments[index] = d.fetchPart(ctx, part, selected.mode) })
	}
	fetches.Wait()
	if slices.ContainsFunc(segments, func(item segment.Segment) bool { return item.Body == nil }) {
		releaseSegments(segments)
		return nil
	}
	return segments
}

// fetchPart asks the members in turn, and returns no body if none has the part. A repair skips those that are down.
func (d *Decoder) fetchPart(ctx context.Context, part storedPart, mode protocol.ReadMode) segment.Segment {
	camera, _ := d.directory.GetCamera(part.membersOf.Camera)
	epoch, _ := camera.GetEpoch(part.membersOf.Epoch)
	previous, _ := d.sources.Get(part.EpochID)
	var upNodes, downNodes []string
	for _, name := range append([]string{previous, part.firstHolder}, epoch.Nodeset...) {
		switch node, found := d.directory.GetNode(name); {
		case !found || node.IsDeclaredDead() || slices.Contains(upNodes, name) || slices.Contains(downNodes, name):
		case node.DownSince == 0 && d.clients[mode].GetSilence(name, protocol.KindRead) < decodeTimeout:
			upNodes = append(upNodes, name)
		case mode != protocol.ReadForRepair:
			downNodes = append(downNodes, name)
		}
	}
	for _, name := range append(upNodes, downNodes...) {
		item := d.readCopy(ctx, name, protocol.Request{
			Kind: protocol.KindRead, Camera: part.Camera, Epoch: part.Epoch, Sequence: part.sequence, Mode: mode,
		})
		if item.Body != nil && item.Camera == part.Camera && item.Epoch == part.Epoch && item.Sequence == part.sequence && part.isIntact(item) {
			d.sources.Add(part.EpochID, name)
			return item
		}
		item.Body.Release()
	}
	return segment.Segment{}
}

// readCopy returns no body after any failure.
func (d *Decoder) readCopy(ctx context.Context, name string, request protocol.Request) (item segment.Segment) {
	switch {
	case ctx.Err() != nil:
	case name == d.name && request.Mode == protocol.ReadForRepair:
		item, _ = d.store.ReadForRepair(ctx, request.Camera, request.Epoch, request.Sequence)
	case name == d.name:
		item, _ = d.store.Read(ctx, request.Camera, request.Epoch, request.Sequence)
	default:
		answers := make(chan segment.Segment, 1)
		d.clients[request.Mode].Call(name, request, func(response protocol.Response) { answers <- response.Segment })
		select {
		case item = <-answers:
		case <-ctx.Done():
			go func() { (<-answers).Body.Release() }()
		}
	}
	return item
}
