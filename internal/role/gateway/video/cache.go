package video

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/videolog"
)

// readTimeout bounds each call to the record nodes, since a stream as a whole has no deadline.
const readTimeout = 15 * time.Second

// entryOverhead is charged for each entry, so that tiny segments cannot grow the cache's index.
const entryOverhead = 2 << 10

// maxReadAheadLoads is half of the reads that a record node accepts from one gateway. Further ones wait
// in arrival order, outside the disk's scheduler.
const maxReadAheadLoads = 16

type segmentKey struct {
	camera   string
	epoch    uint32
	sequence uint64
}

// cacheEntry is one read of a segment, shared by everybody who asks for it.
type cacheEntry struct {
	key  segmentKey
	cost int64
	// loaded is closed once body or err is set.
	loaded chan struct{}
	body   *bufferpool.Buffer
	err    error
	// references counts the users and the running read. cache.mutex guards it.
	references int
}

// cache shares the segments that are in use, which coalesces concurrent reads of one segment, and
// keeps idle ones while all together are within capacity. Segments are immutable, so an entry is never invalid.
type cache struct {
	reader       Reader
	capacity     int64
	hits, misses prometheus.Counter
	loadCount    atomic.Int64 // running reads

	mutex               sync.Mutex
	entries             map[segmentKey]*cacheEntry
	idle                *simplelru.LRU[segmentKey, *cacheEntry]
	inUseSize, idleSize int64
}

func newCache(reader Reader, capacity int64, registry prometheus.Registerer) *cache {
	lookups := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "faircam_gateway_segment_cache_lookups_total", Help: "Segment reads for playback, by cache result.",
	}, []string{"result"})
	idle, _ := simplelru.NewLRU[segmentKey, *cacheEntry](math.MaxInt, nil) // fails only for a size below 1
	return &cache{
		reader: reader, capacity: capacity, entries: map[segmentKey]*cacheEntry{}, idle: idle,
		hits: lookups.WithLabelValues("hit"), misses: lookups.WithLabelValues("miss"),
	}
}

// allowsReadAhead is false when many players hold segments or wait for them. Each then holds only the
// one it sends, so an unpaced reader gets no larger share of a disk than a player.
func (c *cache) allowsReadAhead() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.inUseSize < c.capacity/2 && c.loadCount.Load() < maxReadAheadLoads
}

// acquireEntry starts to read a segment unless it is cached or being read. It does not block. The
// caller calls releaseEntry.
func (c *cache) acquireEntry(ctx context.Context, info videolog.SegmentInfo) *cacheEntry {
	key := segmentKey{info.Camera, info.Epoch, info.Sequence}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, found := c.entries[key]
	if found {
		c.hits.Inc()
	} else {
		c.misses.Inc()
		entry = &cacheEntry{key: key, cost: int64(info.Size) + entryOverhead, loaded: make(chan struct{}), references: 1}
		c.entries[key] = entry
		c.inUseSize += entry.cost
		c.evictIdleEntries()
		c.loadCount.Add(1)
		go c.loadEntry(ctx, entry, info)
	}
	entry.references++
	if c.idle.Remove(key) {
		c.idleSize, c.inUseSize = c.idleSize-entry.cost, c.inUseSize+entry.cost
	}
	return entry
}

// loadEntry ignores the end of ctx, because the read outlives a first user that disconnects.
func (c *cache) loadEntry(ctx context.Context, entry *cacheEntry, info videolog.SegmentInfo) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout)
	defer cancel()
	stored, err := c.reader.ReadListedSegment(ctx, info)
	c.loadCount.Add(-1)
	entry.body, entry.err = stored.Body, err
	if err != nil {
		c.mutex.Lock()
		delete(c.entries, entry.key)
		c.mutex.Unlock()
	}
	c.releaseEntry(entry)
	close(entry.loaded)
}

func (c *cache) releaseEntry(entry *cacheEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.references--
	if entry.references > 0 {
		return
	}
	c.inUseSize -= entry.cost
	if entry.err != nil {
		return
	}
	c.idle.Add(entry.key, entry)
	c.idleSize += entry.cost
	c.evictIdleEntries()
}

// evictIdleEntries requires the mutex.
func (c *cache) evictIdleEntries() {
	for c.idleSize > max(c.capacity-c.inUseSize, 0) {
		key, oldest, _ := c.idle.RemoveOldest()
		delete(c.entries, key)
		c.idleSize -= oldest.cost
		oldest.body.Release()
	}
}

// waitForBody returns the plaintext, which is valid until releaseEntry.
func (e *cacheEntry) waitForBody(ctx context.Context) (*bufferpool.Buffer, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-e.loaded:
		return e.body, e.err
	}
}
