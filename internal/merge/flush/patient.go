package flush

import "time"

// A patient flush has one client's row or unit. It holds nothing that others need, so it may wait for locks as that client would.

// FlushPatiently runs such a job. Its LockWait and Timeout are the client's own, so zero is no limit.
func (b *Backend) FlushPatiently(job *Job) Result {
	usual := b.patience
	defer func() { b.patience, b.patient = usual, false }()
	b.patience, b.patient = Patience{Lock: job.LockWait, Statement: job.Timeout}, true
	job.Timeout, job.Careful = 0, true
	return b.Flush(job)
}

// allowWaits gives a patient transaction its client's limits.
func (p *program) allowWaits() {
	limit := func(d time.Duration) []byte {
		if d == 0 {
			return []byte("0")
		}
		return milliseconds(d)
	}
	p.set("lock_timeout", limit(p.backend.patience.Lock))
	p.set("statement_timeout", limit(p.backend.patience.Statement))
}
