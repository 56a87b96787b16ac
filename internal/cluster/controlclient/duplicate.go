package controlclient

import (
	"errors"
	"time"
)

// duplicateTimeout is longer than the leader takes to suspect a node, so that a node whose address has changed gets
// its name back.
const duplicateTimeout = 15 * time.Second

// recordDuplicateRefusal takes the result of a heartbeat, and fails Connect after duplicateTimeout of ErrDuplicate.
func (c *Client) recordDuplicateRefusal(err error) {
	if err == nil {
		c.duplicateSince.Store(nil)
	} else if errors.Is(err, ErrDuplicate) {
		c.duplicateSince.CompareAndSwap(nil, new(time.Now()))
		if since := c.duplicateSince.Load(); since != nil && time.Since(*since) > duplicateTimeout {
			c.abortConnect(err)
		}
	}
}
