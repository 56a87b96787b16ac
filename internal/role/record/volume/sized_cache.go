package volume

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// sizedCache is an LRU cache with a capacity in bytes. It is not safe for concurrent use.
type sizedCache[K comparable, V any] struct {
	*simplelru.LRU[K, V]
	getSize        func(V) int
	size, capacity int
}

// newSizedCache returns a cache that calls release for each value that leaves it.
func newSizedCache[K comparable, V any](capacity int, getSize func(V) int, release func(V)) *sizedCache[K, V] {
	c := &sizedCache[K, V]{getSize: getSize, capacity: capacity}
	c.LRU, _ = simplelru.NewLRU(math.MaxInt, func(_ K, removed V) { // It fails only for a length below 1.
		c.size -= getSize(removed)
		release(removed)
	})
	return c
}

// Add sets the value of key, and evicts the least recently used values that exceed the capacity.
func (c *sizedCache[K, V]) Add(key K, value V) {
	c.Remove(key)
	c.LRU.Add(key, value)
	for c.size += c.getSize(value); c.size > c.capacity; {
		c.RemoveOldest()
	}
}
