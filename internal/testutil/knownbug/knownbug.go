// Package knownbug marks the assertions that fail because of a bug in docs/known-issues.md.
package knownbug

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// T is the subset of testing.TB that assertions use. The assert and require packages accept it.
type T interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
	FailNow()
}

// ExpectFailure runs assertPromise and fails the test if assertPromise passes. name identifies the bug's row.
// The setup belongs before the call, where its failure fails the test as usual.
func ExpectFailure(t T, name string, assertPromise func(T)) {
	t.Helper()
	recorder := &failureRecorder{T: t, name: name}
	var group sync.WaitGroup
	group.Go(func() { assertPromise(recorder) }) // FailNow exits this goroutine instead of the test's
	group.Wait()
	if !recorder.hasFailed.Load() {
		t.Errorf("the assertion of known bug %q passed: remove ExpectFailure and its row in docs/known-issues.md", name)
	}
}

type failureRecorder struct {
	T
	name      string
	hasFailed atomic.Bool
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.hasFailed.Store(true)
	r.Logf("expected failure of known bug %q: "+format, append([]any{r.name}, arguments...)...)
}

func (r *failureRecorder) FailNow() {
	r.hasFailed.Store(true)
	runtime.Goexit()
}
