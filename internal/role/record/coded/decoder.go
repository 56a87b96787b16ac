package coded

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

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
	// laneMemoryBytes bounds what the decodes of one lane have buffered or requested. It admits three batches of a rebuild,
	// which read 770 MB/s from busy hard disks (computed). Two would stay below the default rate limit.
	laneMemoryBytes = 64 << 20
	// shardWindowBytes bounds what one decode has requested of a shard, unless one segment is larger.
	shardWindowBytes = ChunkSize
	// repairHedgeDelay keeps a slow disk from setting the rate of a rebuild.
	repairHedgeDelay = time.Second
)

// lane has the connections and the memory of viewers or of repair, so that neither queues behind the other.
type lane struct {
	client *transport.Client
	memory *semaphore.Weighted
	// hedgeDelay is the time after which a decode reads one more shard than it needs.
	hedgeDelay time.Duration
}

// Decoder rebuilds bytes of a stripe from the other shards. It fetches only whole copies, so decoding cannot recurse. It
// implements protocol.CodedStore.
type Decoder struct {
	*Index
	// DecodedBytes counts what Read has decoded.
	DecodedBytes atomic.Int64

	name      string // of this node
	directory protocol.Directory
	lanes     map[protocol.ReadMode]lane
	// sources has the node that served the last segment of an epoch or a row.
	sources *lru.Cache[parity.EpochID, string]
}

// NewDecoder returns the decoder of the node with that name. The caller closes it.
func NewDecoder(index *Index, name string, client *rpc.Client, directory protocol.Directory) *Decoder {
	sources, _ := lru.New[parity.EpochID, string](cachedSourceCount) // It fails only for a size below 1.
	return &Decoder{Index: index, name: name, directory: directory, sources: sources, lanes: map[protocol.ReadMode]lane{
		0:                      {transport.NewClient(client, directory), semaphore.NewWeighted(laneMemoryBytes), 0},
		protocol.ReadForRepair: {transport.NewClient(client, directory), semaphore.NewWeighted(laneMemoryBytes), repairHedgeDelay},
	}}
}

// Close closes the decoder's connections.
func (d *Decoder) Close() {
	for _, lane := range d.lanes {
		lane.client.Close()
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
		var body *bufferpool.Buffer
		if err == nil {
			column, bytes, _ := manifest.Locate(id, sequence)
			target := shardRange{manifest, column, bytes, 0}
			err = d.runWithMemory(ctx, target, func(sums [parity.RowCount][]byte) error {
				data, err := d.rebuildRange(ctx, target, sums)
				if err == nil {
					body = bufferpool.Copy(data)
					d.DecodedBytes.Add(bytes.Size)
				}
				return err
			})
		}
		if err == nil {
			return segment.Segment{Header: manifest.FindEntry(id, sequence).Header, Body: body}, nil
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

// ReadForRepair passes bytes of a shard to consume, from its holders or else from the other shards. In a column, bytes
// consists of whole entries. readBytes estimates what was read for it.
func (d *Decoder) ReadForRepair(ctx context.Context, manifest *parity.Manifest, shard int, bytes parity.Range,
	consume func([]byte) error) (readBytes int64, err error) {
	target := shardRange{manifest, shard, bytes, protocol.ReadForRepair}
	err = d.runWithMemory(ctx, target, func(sums [parity.RowCount][]byte) (err error) {
		data := sums[0]
		if readBytes = bytes.Size; !d.fetchShard(ctx, target, func(part storedPart, body []byte) {
			start := part.Offset - bytes.Offset
			copy(data[max(start, 0):], body[max(-start, 0):])
		}) {
			readBytes *= int64(len(manifest.Columns))
			if data, err = d.rebuildRange(ctx, target, sums); err != nil {
				return err
			}
		}
		return consume(data)
	})
	return readBytes, err
}

// runWithMemory reserves all that a decode can need at once, so decodes never wait for each other while they hold memory. It
// passes two buffers of the target's size to decode.
func (d *Decoder) runWithMemory(ctx context.Context, target shardRange, decode func(sums [parity.RowCount][]byte) error) error {
	reservedBytes, memory := parity.RowCount*target.bytes.Size, d.lanes[target.mode].memory
	for _, source := range d.listSources(target) {
		reservedBytes += computeWindowBytes(listStoredParts(source))
	}
	reservedBytes = min(reservedBytes, laneMemoryBytes)
	if err := memory.Acquire(ctx, reservedBytes); err != nil {
		return fmt.Errorf("wait for the memory to decode stripe %x: %w", target.manifest.ID, err)
	}
	defer memory.Release(reservedBytes)
	var sums [parity.RowCount][]byte
	for row := range sums {
		buffer := bufferpool.Get(int(target.bytes.Size))
		defer buffer.Release()
		sums[row] = buffer.Bytes
	}
	return decode(sums)
}

// listSources returns the other shards. A remote row is last, since a decode needs all but one.
func (d *Decoder) listSources(target shardRange) (sources []shardRange) {
	columnCount := len(target.manifest.Columns)
	for shard := range columnCount + parity.RowCount {
		if shard >= columnCount && target.manifest.FirstRowHolders[1] == d.name {
			shard = 2*columnCount + 1 - shard
		}
		if source := target; shard != target.shard {
			source.shard = shard
			sources = append(sources, source)
		}
	}
	return sources
}

// rebuildRange adds each part to sums as it arrives, and returns a slice of them.
func (d *Decoder) rebuildRange(ctx context.Context, target shardRange, sums [parity.RowCount][]byte) ([]byte, error) {
	fetchContext, cancel := context.WithCancel(ctx)
	rebuilder, sources := target.manifest.NewRebuilder(target.shard, target.bytes, sums), d.listSources(target)
	columnCount, results, hasFailure := len(target.manifest.Columns), make(chan bool, len(sources)), make(chan struct{})
	var mutex sync.Mutex
	var fetches sync.WaitGroup
	for index, source := range sources {
		fetches.Go(func() {
			if index >= columnCount {
				select {
				case <-hasFailure:
				case <-time.After(d.lanes[target.mode].hedgeDelay):
				case <-fetchContext.Done():
				}
			}
			results <- d.fetchShard(fetchContext, source, func(part storedPart, body []byte) {
				mutex.Lock()
				defer mutex.Unlock()
				if source.shard >= columnCount {
					rebuilder.AddRowPart(source.shard-columnCount, part.Offset, body)
				} else {
					rebuilder.AddBody(part.EpochID, part.sequence, body, part.checksum)
				}
			})
		})
	}
	for completeCount, failedCount := 0, 0; completeCount < columnCount && failedCount < parity.RowCount; {
		if <-results {
			completeCount++
		} else if failedCount++; failedCount == 1 {
			close(hasFailure)
		}
	}
	cancel()
	fetches.Wait()
	data, err := rebuilder.Finish()
	if err != nil {
		return nil, errors.Join(err, ctx.Err())
	}
	return data, nil
}

// storedPart is a segment or a chunk of a row, with its bytes in the shard and the node that had it first.
type storedPart struct {
	parity.EpochID
	parity.Range
	sequence uint64
	// checksum is zero for a chunk, whose header has it.
	checksum    uint32
	firstHolder string
	// membersOf is an epoch whose nodeset has every holder.
	membersOf parity.EpochID
}

func (p storedPart) isIntact(item segment.Segment) bool {
	if item.Body == nil || item.Camera != p.Camera || item.Epoch != p.Epoch || item.Sequence != p.sequence || int64(len(item.Body.Bytes)) != p.Size {
		return false
	} else if _, _, isRow := volume.ParseRowName(p.Camera); isRow {
		p.checksum = item.CRC32C
	}
	return segment.ComputeChecksum(item.Body.Bytes) == p.checksum
}

func listStoredParts(selected shardRange) (parts []storedPart) {
	m := selected.manifest
	if row := selected.shard - len(m.Columns); row >= 0 {
		id, end := parity.EpochID{Camera: getRowName(&m.Stripe), Epoch: uint32(row)}, selected.bytes.Offset+selected.bytes.Size
		for offset := selected.bytes.Offset / ChunkSize * ChunkSize; offset < end; offset += ChunkSize {
			bytes := parity.Range{Offset: offset, Size: min(ChunkSize, m.RowBytes-offset)}
			parts = append(parts, storedPart{id, bytes, getChunkSequence(offset), 0, m.FirstRowHolders[row], m.Columns[0][0].EpochID})
		}
		return parts
	}
	for _, entry := range m.ListEntries(selected.shard, selected.bytes) {
		id := parity.EpochID{Camera: entry.Camera, Epoch: entry.Epoch}
		_, bytes, _ := m.Locate(id, entry.Sequence)
		parts = append(parts, storedPart{id, bytes, entry.Sequence, entry.StoredChecksum, entry.FirstHolder, id})
	}
	return parts
}

// computeWindowBytes returns the most that fetchShard has requested of parts at a time.
func computeWindowBytes(parts []storedPart) int64 {
	var totalBytes, largestBytes int64
	for _, part := range parts {
		totalBytes, largestBytes = totalBytes+part.Size, max(largestBytes, part.Size)
	}
	return min(totalBytes, max(largestBytes, shardWindowBytes))
}

// fetchShard passes the verified segments or chunks that overlap the selected bytes to consume, concurrently. A body is valid
// only during that call. It stops at the first that is missing.
func (d *Decoder) fetchShard(ctx context.Context, selected shardRange, consume func(storedPart, []byte)) (isComplete bool) {
	parts := listStoredParts(selected)
	window := semaphore.NewWeighted(computeWindowBytes(parts))
	fetches, ctx := errgroup.WithContext(ctx)
	for _, part := range parts {
		if window.Acquire(ctx, part.Size) != nil {
			_ = fetches.Wait() // The shard is incomplete in any case.
			return false
		}
		fetches.Go(func() error {
			item := d.fetchPart(ctx, part, selected.mode)
			if item.Body == nil {
				return volume.ErrNotFound
			}
			consume(part, item.Body.Bytes)
			item.Body.Release()
			window.Release(part.Size)
			return nil
		})
	}
	return fetches.Wait() == nil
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
		case node.DownSince == 0 && d.lanes[mode].client.GetSilence(name, protocol.KindRead) < decodeTimeout:
			upNodes = append(upNodes, name)
		case mode != protocol.ReadForRepair:
			downNodes = append(downNodes, name)
		}
	}
	for _, name := range append(upNodes, downNodes...) {
		item := d.readCopy(ctx, name, protocol.Request{
			Kind: protocol.KindRead, Camera: part.Camera, Epoch: part.Epoch, Sequence: part.sequence, Mode: mode,
		})
		if part.isIntact(item) {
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
		d.lanes[request.Mode].client.Call(name, request, func(response protocol.Response) { answers <- response.Segment })
		select {
		case item = <-answers:
		case <-ctx.Done():
			go func() { (<-answers).Body.Release() }()
		}
	}
	return item
}
