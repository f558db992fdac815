package batch

import "time"

// loadWindow is the time over which a Load averages.
const loadWindow = 100 * time.Millisecond

// Load estimates how many rows a second the database takes from all nodes together, from one node's flushes.
//
// Every transaction that writes takes the next ID. So the IDs of a node's own flushes tell how many others
// there were, and each is taken to be as large as the node's own.
type Load struct {
	began         time.Duration
	first         uint64 // the transaction at began
	flushes, rows int    // since then
	rate          float64
}

// Committed records a flush and the ID of its transaction.
func (l *Load) Committed(now time.Duration, transaction uint64, rows int) {
	l.flushes, l.rows = l.flushes+1, l.rows+rows
	if now-l.began < loadWindow {
		return
	}
	all := max(int64(transaction-l.first), int64(l.flushes)) // the IDs go back after a failover
	if l.first != 0 {
		l.rate = float64(all) * float64(l.rows) / float64(l.flushes) / (now - l.began).Seconds()
	}
	l.began, l.first, l.flushes, l.rows = now, transaction, 0, 0
}

// Rate returns the estimate.
func (l *Load) Rate() float64 { return l.rate }
