package status

import (
	"cmp"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	slowKept  = 10 * time.Minute
	slowShown = 20

	// lastBucket is the histogram's. An exemplar beyond it would add an infinite one, which no older process could send as JSON.
	lastBucket = 1 << 17 * time.Millisecond
)

// SlowRequest is the slowest merged request of some second, to within an eighth.
type SlowRequest struct {
	Ended               time.Time
	Took                time.Duration
	Client              ClientInfo
	Statement, Comments string
}

// Slow keeps such requests. It needs no threshold, and any other request pays one comparison.
type Slow struct {
	bar     atomic.Int64 // what a request must take to replace present
	seconds prometheus.Histogram

	mu      sync.Mutex
	present SlowRequest   // with its client's text as it was sent
	past    []SlowRequest // the oldest first
}

func (s *Slow) isRecord(took time.Duration) bool { return int64(took) > s.bar.Load() }

func (s *Slow) note(took time.Duration, client ClientInfo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if took > s.present.Took {
		s.present = SlowRequest{Ended: time.Now(), Took: took, Client: client}
		s.bar.Store(int64(took + took/8)) // after a stall, thousands of rows are each a little slower than the last
	}
}

func (r SlowRequest) redacted() SlowRequest {
	r.Statement, r.Comments = r.Client.Merging.Redacted()
	r.Client.Merging = Text{}
	return r
}

// traceParent is the W3C's, as sqlcommenter and its kin write it.
var traceParent = regexp.MustCompile(`traceparent[=:]\s*'?[0-9a-f]{2}-([0-9a-f]{32})-`)

// EndSecond must be called about once a second.
func (s *Slow) EndSecond() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.past = slices.DeleteFunc(s.past, isOld); s.present.Took == 0 {
		return
	}
	r := s.present.redacted()
	s.past, s.present = append(s.past, r), SlowRequest{}
	s.bar.Store(0)
	if trace := traceParent.FindStringSubmatch(r.Comments); trace != nil && r.Took < lastBucket {
		s.seconds.(prometheus.ExemplarObserver).ObserveWithExemplar(r.Took.Seconds(), prometheus.Labels{"trace_id": trace[1]})
	} else {
		s.seconds.Observe(r.Took.Seconds())
	}
}

func isOld(r SlowRequest) bool { return time.Since(r.Ended) > slowKept }

// Slowest lists the slowest of the last minutes, in that order.
func (s *Slow) Slowest() []SlowRequest {
	s.mu.Lock()
	all := slices.DeleteFunc(append(slices.Clone(s.past), s.present.redacted()), isOld)
	s.mu.Unlock()
	slices.SortFunc(all, func(a, b SlowRequest) int { return cmp.Compare(b.Took, a.Took) })
	return all[:min(len(all), slowShown)]
}
