package primary

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A promotion leaves no trace on the old primary, so only the other hosts can tell that a server has not been replaced,
// and their silence counts against it. journal/roll-call.md has the reasons.

// Orders are what the operator has said.
type Orders struct {
	Fenced bool   // upstream-fenced: a silent host has replaced nobody
	Paused bool   // the cluster may change, and a promotion may come before the fence
	Named  string // the address in a USE
}

// Evidence is why a run may be used.
type Evidence string

// The kinds of evidence.
const (
	Unchanged   Evidence = "it has run since it was chosen"
	AllAnswered Evidence = "no other host takes writes"
	Watched     Evidence = "the node has seen its promotion"
	Witnessed   Evidence = "another node uses it"
	Named       Evidence = "the operator has named it"
	Fenced      Evidence = "upstream-fenced is set"
	Moved       Evidence = "the cluster has changed in a pause"
)

// Choice is the outcome of a roll call.
type Choice struct {
	Memory    Memory   // to keep. Its Run is the one to use, if there is Evidence
	Evidence  Evidence // or ""
	Objection error    // why no host that takes writes may be used; nil if none does
	Candidate string   // the address that the Objection is about

	// Again says that the Candidate would do, but that other hosts were asked before it had answered. One of them may have
	// been promoted in between, so they must be asked again.
	Again bool
}

// ErrNeedsOperator matches every Objection.
var ErrNeedsOperator = errors.New(`name the primary with USE "host:port" on the console`)

// ErrNeedsPause matches an Objection that a pause would lift.
var ErrNeedsPause = errors.New("PAUSE the node")

// Choose says which server a node may use. It takes a report for each listed host, in the order of preference.
// It is the only place that picks a primary, and it has no socket, lock or clock.
func Choose(m Memory, reports []Report, orders Orders) Choice {
	m = m.note(reports, orders.Paused)
	if orders.Named != "" {
		return m.obey(reports, orders.Named)
	}
	if i := slices.IndexFunc(reports, m.isPrimary); i >= 0 && !m.Contested {
		m.Address = reports[i].Address
		return Choice{Memory: m, Evidence: Unchanged}
	}
	refusal := Choice{Memory: m}
	var fit []Report
	for _, r := range reports {
		if r.State != Writable {
			continue
		} else if bar := m.bar(r, reports, orders); bar == nil {
			fit = append(fit, r)
		} else if refusal.Objection == nil || errors.Is(bar, ErrNeedsPause) {
			refusal.Objection, refusal.Candidate = fmt.Errorf("%s takes writes, but %w %w", r.Address, bar, ErrNeedsOperator), r.Address
		}
	}
	if len(fit) == 0 {
		return refusal
	}
	best := fit[0]
	for _, r := range fit {
		if m.isHome(r.Place) && (!m.isHome(best.Place) || r.Witnessed && !best.Witnessed) {
			best = r
		}
	}
	evidence, objection := m.weigh(best, reports, orders)
	if objection != nil {
		return Choice{Memory: m, Objection: objection, Candidate: best.Address}
	}
	if slices.ContainsFunc(reports, func(r Report) bool { return r.Started != best.Started && r.Asked.Before(best.Answered) }) {
		return Choice{Memory: m, Candidate: best.Address, Again: true}
	}
	return m.take(best, reports, evidence)
}

func (m Memory) obey(reports []Report, address string) Choice {
	i := slices.IndexFunc(reports, func(r Report) bool { return r.Address == address && r.State == Writable })
	if i < 0 {
		return Choice{Memory: m}
	}
	return m.take(reports[i], reports, Named)
}

// take starts on a run. Only the operator's word dismisses the others that take writes, since the run may have ended
// before they answered. Otherwise the next look at them does.
func (m Memory) take(chosen Report, reports []Report, evidence Evidence) Choice {
	m = m.moveTo(chosen.Run)
	m.Ordered = evidence == Named || chosen.Ordered
	m.Others = maps.Clone(m.Others)
	for _, r := range reports {
		switch last := m.Others[r.Address]; {
		case r.Started == chosen.Started:
			delete(m.Others, r.Address)
		case r.State == Writable:
			m.Others[r.Address] = Sighting{Run: r.Run, At: r.Asked, Writes: true, Dismissed: evidence == Named || m.sighting(r.Run).Dismissed}
		case last.isRival():
			m.Others[r.Address] = Sighting{Run: last.Run, At: last.At, Writes: true, Dismissed: evidence == Named}
		}
		if r.answers() || evidence != Fenced && evidence != Moved {
			m.Covers = append(m.Covers, r.Address)
		}
	}
	return Choice{Memory: m, Evidence: evidence}
}

// bar returns what the node remembers against a server that takes writes, as the start of a sentence that ErrNeedsOperator ends.
func (m Memory) bar(r Report, reports []Report, orders Orders) error {
	const afterAll = "; if it is the primary after all,"
	switch last, home := m.Others[r.Address], m.isHome(r.Place); {
	case m.isPrimary(r):
	case slices.Contains(m.Left, r.System):
		return errors.New("this node has left its cluster for another" + afterAll)
	case !home && !orders.Paused:
		return fmt.Errorf("it is not known to be of this node's cluster; to move there on purpose, %w, or", ErrNeedsPause)
	case !home && (r.Address == m.Address || !slices.ContainsFunc(reports, m.isAtPrimary)):
	case !home && (last.Dismissed || last.Started != r.Started && r.Born.Before(m.Alive)):
		return errors.New("it is of another cluster, and may have taken writes beside the primary; if it is to take over,")
	case !home:
	case m.System == "" && !orders.Paused && !r.succeeds(m.Place) && r.lacks(m.Confirmed):
		return fmt.Errorf("it lacks commits that this node has seen, and does not tell its cluster; to move there on purpose, %w, or", ErrNeedsPause)
	case m.sighting(r.Run).Dismissed && slices.ContainsFunc(reports, m.isAtPrimary):
		return errors.New("it has done so beside the primary" + afterAll)
	case r.Timeline == 0 && m.Timeline != 0 && r.Address != m.Address:
		return errors.New("it does not tell its timeline, as the primary did" + afterAll)
	case m.succeeds(r.Place):
		return fmt.Errorf("it is on timeline %d, and this node has seen timeline %d%s", r.Timeline, m.Timeline, afterAll)
	case slices.Contains(m.Former, r.Place) && !m.sighting(r.Run).Standby:
		return errors.New("this node has left it, and it has not been promoted since" + afterAll)
	}
	return nil
}

func (m Memory) isAtPrimary(r Report) bool { return r.Address == m.Address }

// ignores reports whether a server that takes writes is known not to have replaced the candidate.
func (m Memory) ignores(other, candidate Report) bool {
	outvoted := candidate.Witnessed && !other.Witnessed && (candidate.succeeds(other.Place) || !candidate.mayBeOf(other.Place))
	alien := m.isHome(candidate.Place) && !m.isHome(other.Place) || slices.Contains(m.Left, other.System)
	return outvoted || alien || m.sighting(other.Run).Dismissed
}

// weigh returns the evidence that the other hosts leave for a candidate.
func (m Memory) weigh(c Report, reports []Report, orders Orders) (Evidence, error) {
	missing, lacks := m.missing(c)
	seen, lacks := m.sighting(c.Run), lacks && m.isHome(c.Place) && !m.isPrimary(c)
	watched := seen.isWatched() && (c.Descends || seen.sharesHistory(c.Timeline, m.Run)) && !lacks && !c.Objected
	witnessed := c.Witnessed && (!lacks && !c.Objected || c.Ordered) // the other node may not know of those commits
	var silent []string
	var ahead, late error
	for _, r := range reports {
		switch last := m.Others[r.Address]; {
		case r.Started == c.Started:
		case r.State == Writable && !m.ignores(r, c):
			return "", m.bothWrite(c, r)
		case r.State != Writable && last.isRival() && !c.succeeds(last.Place):
			return "", fmt.Errorf("%s takes writes, but so did %s when it last answered; rebuild that as a standby, take it out of upstream, or %w", c.Address, r.Address, ErrNeedsOperator)
		case witnessed && c.succeeds(last.Place): // a promotion may have left it behind
		case last.AheadOf == c.Started:
			ahead = lacksRows(c, r)
		case r.State == Late && (!watched || m.Seen == Commit{} || c.Resumed == Resumption{} || c.lacks(m.Seen)):
			late = fmt.Errorf("%s takes writes, but %s has connect-timeout to answer; wait, or %w", c.Address, r.Address, ErrNeedsOperator)
		case !r.answers():
			silent = append(silent, r.Address)
		case r.State != Writable && m.isAhead(r, c), lacks && !m.follows(r, c) && m.hasCommit(r, missing, m.isAtPrimary(c) || !seen.Standby && c.Timeline == m.Timeline):
			ahead = lacksRows(c, r)
		}
	}
	// Only a promotion shows by itself that a server was meant to follow the primary.
	isCopy := m.Address != "" && !m.isAtPrimary(c) && m.isHome(c.Place) && c.Timeline == m.Timeline && c.Timeline != 0 && (lacks || c.Born.Before(m.Alive))
	switch {
	case ahead != nil:
		return "", ahead
	case witnessed:
		return Witnessed, nil
	case late != nil:
		return "", late
	case len(silent) == 0:
		return AllAnswered, nil
	case watched:
		return Watched, nil
	case orders.Fenced && !isCopy && !seen.Beside: // or the promise has been seen broken
		return Fenced, nil
	case !m.isHome(c.Place) && slices.Equal(silent, []string{m.Address}):
		return Moved, nil
	case c.Objected && !lacks:
		return "", fmt.Errorf("%s takes writes, but lacks commits that another node has seen, and there is no answer from %s; to give those up, %w", c.Address, strings.Join(silent, " or "), ErrNeedsOperator)
	case seen.isWatched() && !lacks:
		return "", fmt.Errorf("%s has been promoted, but was not seen to follow the primary, and there is no answer from %s; if it has all rows, %w", c.Address, strings.Join(silent, " or "), ErrNeedsOperator)
	case lacks:
		return "", fmt.Errorf("%s takes writes, but lacks commits that this node has seen, and there is no answer from %s; to give those up, %w", c.Address, strings.Join(silent, " or "), ErrNeedsOperator)
	}
	return "", fmt.Errorf("%s takes writes, but there is no answer from %s, which may have replaced it; bring that back, take it out of upstream, or %w",
		c.Address, strings.Join(silent, " or "), ErrNeedsOperator)
}

// isAhead reports whether a server that takes no writes has rows that the candidate lacks, as when that is back with an old or empty disk,
// or was promoted a moment behind another standby. Any node may have confirmed them. A restore passes through recovery too.
func (m Memory) isAhead(r, c Report) bool {
	failover := m.sighting(c.Run).Standby && m.Address != "" && !m.isAtPrimary(c) && r.Timeline != c.Timeline
	// Autovacuum goes on committing on a fenced primary, so that counts only until the node has a successor, and only for its own nodes.
	givenUp := m.hasLeftBehind(r) || r.State == ReadOnly && (slices.Contains(m.Former, r.Place) || c.succeeds(r.Place) && !m.isAtPrimary(r))
	switch {
	case !r.mayBeOf(c.Place):
		return r.State == Standby && c.System != m.System
	case r.succeeds(c.Place):
		return true
	case !givenUp && r.Outcomes.exceed(c.Outcomes):
		return true
	case r.State != Standby || c.LSN == 0:
		return false
	case !failover:
		return r.LSN > c.LSN
	}
	// The candidate may have given out the same IDs again, and the standby may have followed it before its timeline shows that.
	return !givenUp && (r.LSN > c.LSN || !r.Streams || !c.Streams) && r.Replay.outlasts(c.Replay) && (!r.Torn || r.Replay.Applied != c.Replay.Applied)
}

// outlasts reports whether a standby's log may end a transaction past the end of another's.
func (r Replay) outlasts(other Replay) bool {
	return r.Received > max(r.Applied, other.Received) || r.Applied > other.Applied && r.Ended != other.Ended && r.Ended != ""
}

// follows reports whether a standby streams on the candidate's timeline, which is later than the primary's. Its position then says nothing of that.
func (m Memory) follows(r, c Report) bool {
	return r.State == Standby && r.Streams && c.Streams && r.Timeline == c.Timeline && c.succeeds(m.Place)
}

// hasCommit reports whether a server that takes no writes has one of the primary's. Beside a promoted candidate,
// a standby's position may be one on the new timeline.
func (m Memory) hasCommit(r Report, c Commit, unpromoted bool) bool {
	return r.State == ReadOnly && m.isAtPrimary(r) || r.State == Standby && unpromoted && r.LSN > c.After && r.LSN >= c.LSN
}

func lacksRows(c, other Report) error {
	return fmt.Errorf("%s takes writes, but lacks rows that %s has; promote or rebuild that, or %w", c.Address, other.Address, ErrNeedsOperator)
}

func (m Memory) bothWrite(a, b Report) error {
	for _, pair := range [][2]Report{{a, b}, {b, a}} {
		if s := m.sighting(pair[0].Run); s.isWatched() {
			return fmt.Errorf("%s has been promoted, and %s still takes writes; stop that now, or %w", pair[0].Address, pair[1].Address, ErrNeedsOperator)
		}
	}
	kind := ""
	if !a.mayBeOf(b.Place) {
		kind = ", and are of different clusters"
	}
	return fmt.Errorf("%s and %s both take writes%s; rebuild the wrong one as a standby, take it out of upstream, or %w", a.Address, b.Address, kind, ErrNeedsOperator)
}
