package repair

import (
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// rateWindow is the time over which the copy rate is averaged, and for which it stays valid.
const rateWindow = 10 * time.Second

// progress is the backlog that the last round found, less what has been copied since.
type progress struct {
	mutex                   sync.Mutex
	report                  cluster.RepairReport
	windowStart, lastCopyAt time.Time
	windowBytes             float64
	// failure is the first error of the last round. Every round since failingSince has had one.
	failure      error
	failingSince time.Time
}

func (p *progress) setBacklog(backlog cluster.RepairReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.report.PendingBytes > 0 || backlog.PendingBytes == 0 {
		backlog.CopiedBytes = p.report.CopiedBytes
	}
	if time.Since(p.lastCopyAt) > rateWindow {
		p.windowStart, p.windowBytes = time.Now(), 0
	}
	p.report = backlog
}

func (p *progress) setFailure(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failure == nil {
		p.failingSince = time.Now()
	}
	p.failure = err
}

// recordCopy counts bytes that have been sent. The backlog stays positive until a round confirms that
// they are stored.
func (p *progress) recordCopy(size int64, urgency Urgency) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if urgency == SingleDomain {
		p.report.SingleDomainBytes = max(p.report.SingleDomainBytes-size, 1)
		return
	}
	p.report.CopiedBytes += size
	p.report.PendingBytes = max(p.report.PendingBytes-size, 1)
	if urgency >= SingleCopy {
		p.report.SingleCopyBytes = max(p.report.SingleCopyBytes-size, 1)
	}
	p.lastCopyAt, p.windowBytes = time.Now(), p.windowBytes+float64(size)
	if elapsed := p.lastCopyAt.Sub(p.windowStart); elapsed > 2*rateWindow {
		p.windowStart, p.windowBytes = p.windowStart.Add(elapsed/2), p.windowBytes/2
	}
}

func (p *progress) getReport() cluster.RepairReport {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	report := p.report
	if p.failure != nil && time.Since(p.failingSince) > rateWindow {
		report.Failure = p.failure.Error()
	}
	if report.PendingBytes > 0 && p.windowBytes > 0 && time.Since(p.lastCopyAt) <= rateWindow {
		report.BytesPerSecond = p.windowBytes / time.Since(p.windowStart).Seconds()
		report.TimeLeft = time.Duration(float64(report.PendingBytes) / report.BytesPerSecond * float64(time.Second))
	}
	return report
}
