package api

import "time"

// KeepaliveInterval is the longest that a working gateway leaves an event stream silent.
const KeepaliveInterval = 250 * time.Millisecond
