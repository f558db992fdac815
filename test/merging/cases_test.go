package merging

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// expectation is how a case's inserts must run. Whichever it is, they must be exact.
type expectation string

const (
	// merges: every row that is stored is answered from a flush, and rows share a commit.
	merges expectation = "merges"
	// flushes: as merges, but the rows may need a commit each, as those of one key do.
	flushes expectation = "flushes"
	// replays: the statement is eligible, but even a good row may be replayed.
	replays expectation = "replays"
	// partly: some rows are answered from a flush and some pass through.
	partly expectation = "partly"
	// passes: no row is answered from a flush.
	passes expectation = "passes"
	// exact: the rows may run in any way.
	exact expectation = "exact"
)

func (e expectation) check(s *stage, r *round, gathered bool) {
	s.t.Helper()
	if !e.isMet(r, gathered) {
		s.t.Errorf("want %q (gathered: %v), got %s", e, gathered, r.summary())
	}
}

func (e expectation) isMet(r *round, gathered bool) bool {
	merged, replayed, passed := r.counted.Inserts("merged"), r.counted.Inserts("replayed"), r.counted.Inserts("passed")
	switch e {
	case merges:
		return merged >= r.mustMerge() && (!gathered || r.biggest > 1)
	case flushes:
		return merged >= r.mustMerge() && merged > 0
	case replays:
		return merged+replayed >= r.stores() && merged+replayed > 0
	case partly:
		return merged > 0 && replayed+passed > 0
	case passes:
		return merged == 0
	default:
		return e == exact
	}
}

// mustMerge counts the stored rows that have no excuse for running alone.
func (r *round) mustMerge() int {
	n := 0
	for i, replies := range r.replies {
		switch code := replies.Code(); {
		case code == "23505" || code == "23P01":
			n-- // either of two equal rows may be the suspect, and its replay may win
		case isStored(replies) && !r.inserts[i].odd:
			n++
		}
	}
	return n
}

// checkCodes proves that a case tests what it says: a typing slip would fail on both sides alike.
func (c testCase) checkCodes(t *testing.T, r *round) {
	t.Helper()
	if got := r.codes(); !slices.Equal(got, c.codes) {
		t.Errorf("the case lists the errors %v but gets %v:\n%.3000s", c.codes, got, r.replies)
	}
}

// TestCases sends each case three times: together to a proxy that has never
// seen the statement, one by one, and together again, when the proxy may have
// learnt to expect bad rows.
func TestCases(t *testing.T) {
	t.Parallel()
	eachCase(t, "cases", func(t *testing.T, pg *harness.Postgres, c testCase) {
		c.play(t, pg, func(s *stage) { s.run(c) })
	})
}

func (s *stage) run(c testCase) {
	s.t.Helper()
	c.how.check(s, s.compare(c.inserts, true), false) // these waited for a plan, and may leave one at a time
	r := s.compare(c.inserts, false)
	c.checkCodes(s.t, r)
	c.how.check(s, r, false)
	c.how.check(s, s.compare(c.inserts, true), true)
}
