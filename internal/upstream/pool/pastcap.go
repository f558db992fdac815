package pool

// PinPastCap is Pin for a backend that has the only copy of something, and must keep it for as long as another session holds a lock.
func (l *Lease) PinPastCap() {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	if l.slot != nil {
		l.pool.setPinned(l.slot, true)
	}
}
