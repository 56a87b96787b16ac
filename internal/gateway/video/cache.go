package video

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/faircam/faircam/internal/bufferpool"
	"github.com/faircam/faircam/internal/replication"
)

// readTimeout bounds each call to the record nodes, since a stream as a whole has no deadline.
const readTimeout = 15 * time.Second

// entryOverhead is charged for each entry, so that tiny segments cannot grow the cache's index.
const entryOverhead = 2 << 10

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
	// references counts the users, the running read and the cache itself. cache.mutex guards it.
	references int
}

// cache holds recently played segments up to a size, and coalesces concurrent reads of one segment.
// Segments are immutable, so an entry is never invalid.
type cache struct {
	reader       Reader
	capacity     int64
	hits, misses prometheus.Counter

	mutex   sync.Mutex
	entries *simplelru.LRU[segmentKey, *cacheEntry]
	size    int64
}

func newCache(reader Reader, capacity int64, registry prometheus.Registerer) *cache {
	lookups := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "faircam_gateway_segment_cache_lookups_total", Help: "Segment reads for playback, by cache result.",
	}, []string{"result"})
	c := &cache{reader: reader, capacity: capacity, hits: lookups.WithLabelValues("hit"), misses: lookups.WithLabelValues("miss")}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ segmentKey, entry *cacheEntry) { // fails only for a size below 1
		c.size -= entry.cost
		entry.dropReference()
	})
	return c
}

// acquireEntry starts to read a segment unless it is cached or being read. It does not block. The
// caller calls releaseEntry.
func (c *cache) acquireEntry(info replication.SegmentInfo) *cacheEntry {
	key := segmentKey{info.Camera, info.Epoch, info.Sequence}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry, found := c.entries.Get(key); found {
		c.hits.Inc()
		entry.references++
		return entry
	}
	c.misses.Inc()
	entry := &cacheEntry{key: key, cost: int64(info.Size) + entryOverhead, loaded: make(chan struct{}), references: 3}
	c.entries.Add(key, entry)
	for c.size += entry.cost; c.size > c.capacity; {
		c.entries.RemoveOldest()
	}
	go c.loadEntry(entry, info)
	return entry
}

// loadEntry has its own context, because the read outlives a first user that disconnects.
func (c *cache) loadEntry(entry *cacheEntry, info replication.SegmentInfo) {
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	stored, err := c.reader.ReadListedSegment(ctx, info)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.body, entry.err = stored.Body, err
	if cached, _ := c.entries.Peek(entry.key); err != nil && cached == entry {
		c.entries.Remove(entry.key)
	}
	close(entry.loaded)
	entry.dropReference()
}

func (c *cache) releaseEntry(entry *cacheEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.dropReference()
}

func (e *cacheEntry) dropReference() {
	if e.references--; e.references == 0 {
		e.body.Release()
	}
}

// waitForBody returns the plaintext, which is valid until releaseEntry.
func (e *cacheEntry) waitForBody(ctx context.Context) ([]byte, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-e.loaded:
	}
	if e.err != nil {
		return nil, e.err
	}
	return e.body.Bytes, nil
}
