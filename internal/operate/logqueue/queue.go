// Package logqueue stands between a node and its log, so that a reader that
// stops, or a disk that stalls, costs lines of the log and holds up no client.
package logqueue

import (
	"io"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// maxBytes holds a line for each of 20,000 clients that are refused at once.
	maxBytes = 4 << 20
	// closeTimeout is how long an unread log may delay the process's exit.
	closeTimeout = time.Second
)

// Queue is a writer that never blocks. Each Write is one line, which is passed
// on whole and in order, or else dropped and counted.
type Queue struct {
	dropped prometheus.Counter
	done    chan struct{}

	mu      sync.Mutex
	changed sync.Cond
	lines   [][]byte
	bytes   int // of lines, and of those being written
	closed  bool
}

// New starts passing lines on to out.
func New(out io.Writer, reg prometheus.Registerer) *Queue {
	q := &Queue{done: make(chan struct{}), dropped: promauto.With(reg).NewCounter(prometheus.CounterOpts{
		Name: "pgcarpool_log_lines_dropped_total", Help: "Lines of the log that standard error did not take in time.",
	})}
	q.changed.L = &q.mu
	go q.passOn(out)
	return q
}

// Write implements io.Writer.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed || q.bytes+len(line) > maxBytes {
		q.dropped.Inc()
	} else {
		q.lines = append(q.lines, append([]byte(nil), line...))
		q.bytes += len(line)
		q.changed.Signal()
	}
	return len(line), nil
}

func (q *Queue) passOn(out io.Writer) {
	defer close(q.done)
	for written := 0; ; {
		lines := q.take(written)
		if lines == nil {
			return
		}
		written = 0
		for _, line := range lines { // one by one, since a pipe keeps only short writes whole
			if _, err := out.Write(line); err != nil {
				q.dropped.Inc()
			}
			written += len(line)
		}
	}
}

// take waits for lines. It returns nil once the queue is closed and empty.
func (q *Queue) take(written int) (lines [][]byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.bytes -= written
	for q.lines == nil && !q.closed {
		q.changed.Wait()
	}
	lines, q.lines = q.lines, nil
	return lines
}

// Close waits briefly for the queued lines to be written.
func (q *Queue) Close() {
	q.mu.Lock()
	q.closed = true
	q.changed.Signal()
	q.mu.Unlock()
	select {
	case <-q.done:
	case <-time.After(closeTimeout):
	}
}
