package pool

import "slices"

// Needed reports whether a client that could give up its backend should: another waits, or the pool is paused or too large.
func (p *Pool) Needed() bool {
	p.mu.Lock()
	defer p.unlock()
	waits := func(q *queue) bool { return q.kind.ServesClients() && q.requests.Len() > 0 }
	return p.paused || p.surplus() > 0 || slices.ContainsFunc(p.queues, waits)
}
