// Package fsynctest checks, on Linux, that a change of a directory's entries is followed by its fsync.
package fsynctest
