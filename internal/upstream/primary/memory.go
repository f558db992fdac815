package primary

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Memory is all that a node knows of an upstream's servers. An upgrade hands it over, under names that other versions share.
// No disk gets it, since what a disk says may be out of date. Its lists and its map are replaced, and never changed.
type Memory struct {
	Run                // the last that was chosen
	Contested bool     // another host has taken writes since, so that it must be chosen anew
	Ordered   bool     // the operator has named it, here or on a witness
	Covers    []string // the hosts that are known not to have replaced it
	Progress

	Left   []string            // the clusters of earlier primaries
	Former []Place             // earlier primaries at other addresses
	Others map[string]Sighting // by address
}

// Sighting is the latest that is known of a host other than the primary.
type Sighting struct {
	Run
	At time.Time

	Standby  bool      // this run has been seen in recovery, so it was promoted under the node's eyes, if at all
	LSN      uint64    // how far it had got then
	Settled  uint64    // likewise; see Report
	Harmless time.Time // when it was last seen so, or beside a primary that took no rows from the node
	Follows  string    // the Started of a primary with which it has kept pace. Its own timeline shows late, and may be a namesake
	Slot     string    // the last replication slot that it has named
	AheadOf  string    // the Started of a server that has lacked its rows. That one's log may pass it later, and still lacks them

	Writes    bool      // it took writes when it last answered. It may be one of these too:
	Rival     time.Time // since when it may be the true primary
	Dismissed bool      // it is not

	// Either makes its promotion look like a drill's.
	Beside  bool // it has taken writes beside another for longer than fenceDelay
	Blinked bool // it may have, since it was last seen Harmless more than longestBlink ago
}

func (s Sighting) isWatched() bool { return s.Standby && !s.Beside && !s.Blinked }

// sharesHistory reports whether the run, now promoted to a timeline, is known to have followed a primary, so that their positions can be compared.
// Before the first promotion there is only one history, and without positions there is nothing to compare.
func (s Sighting) sharesHistory(timeline uint64, primary Run) bool {
	followed := s.Follows == primary.Started || primary.Timeline <= 1 && s.AheadOf == "" || s.Standby && s.LSN == 0
	return followed && timeline <= primary.Timeline+1 // or it may have followed another since
}

func (s Sighting) isRival() bool { return !s.Rival.IsZero() }

const (
	// fenceDelay is how long after a promotion an operator may stop the old primary, and have that count as a failover.
	fenceDelay = 2 * time.Second
	// longestBlink is how long a standby's last answer as such shows that its promotion is new. A node may be paused or cut off for longer.
	longestBlink = 10 * time.Second
)

// Writers returns the other hosts that took writes when they last answered.
func (m Memory) Writers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.Others)), func(address string) bool { return !m.Others[address].Writes })
}

// sighting returns what is known of a run, under whatever address.
func (m Memory) sighting(r Run) Sighting {
	var latest Sighting
	for _, s := range m.Others {
		if s.Started == r.Started && s.At.After(latest.At) {
			latest = s
		}
	}
	return latest
}

// applied returns how far a standby has got. Its own timeline shows late, so one that follows the primary is on that one's.
// It is zero for one that has a history of its own.
func (m Memory) applied(r Report) Position {
	switch seen := m.sighting(r.Run); {
	case m.hasLeftBehind(r):
		return Position{}
	case seen.Follows != "" && seen.Follows == m.Started:
		return Position{m.Timeline, r.Replay.Applied}
	}
	return Position{r.Timeline, r.Replay.Applied}
}

// hasLeftBehind reports whether the primary was taken although it lacked a server's rows.
func (m Memory) hasLeftBehind(r Report) bool {
	return m.Started != "" && m.Others[r.Address].AheadOf == m.Started
}

// isPrimary reports whether the run that was last chosen still takes writes there.
func (m Memory) isPrimary(r Report) bool { return r.State == Writable && r.Started == m.Started }

// isHome reports whether a server is of the node's cluster, if the node knows which that is.
// One that has ceased to tell is believed only at the primary's own address.
func (m Memory) isHome(p Place) bool {
	return m.System == "" || p.System == m.System || p.System == "" && p.Address == m.Address
}

// note takes a roll call, and forgets the hosts that are not in it.
func (m Memory) note(reports []Report, paused bool) Memory {
	others, covers := map[string]Sighting{}, []string(nil)
	for _, r := range reports {
		s := m.observe(r, reports, paused)
		if s.Started != "" {
			others[r.Address] = s
		}
		m.Contested = m.Contested || s.isRival()
		harmless := m.isPrimary(r) || r.answers() && r.State != Writable && !r.succeeds(m.Place)
		if slices.Contains(m.Covers, r.Address) || harmless && slices.ContainsFunc(reports, m.isPrimary) {
			covers = append(covers, r.Address)
		}
	}
	m.Others, m.Covers = others, covers
	return m
}

// observe returns what is known of r's host from now on.
func (m Memory) observe(r Report, all []Report, paused bool) Sighting {
	last := m.Others[r.Address]
	switch {
	case r.State == Silent && last.Dismissed && !m.isHome(last.Place) && slices.ContainsFunc(all, m.isPrimary):
		return Sighting{} // it has been stopped, as for a move to its cluster
	case !r.answers(), r.Asked.Before(last.At):
		return last
	case r.Started == m.Started && r.State != Standby:
		return Sighting{}
	}
	s := m.sighting(r.Run)
	if r.State != Writable {
		return m.observeFollower(r, s, all)
	}
	s.Run, s.At, s.Writes, s.Blinked = r.Run, r.Asked, true, s.Blinked || r.Asked.Sub(s.Harmless) > longestBlink
	switch superseded := !m.isHome(r.Place) || !s.Standby && (slices.Contains(m.Former, r.Place) || m.succeeds(r.Place)); {
	case s.Dismissed:
		return s
	case superseded && slices.ContainsFunc(all, func(p Report) bool { return m.isPrimary(p) && p.Asked.After(r.Asked) }):
		return Sighting{Run: r.Run, At: r.Asked, Writes: true, Dismissed: true}
	case superseded, r.Address == m.Address && !s.Standby:
		return last
	case !s.isRival():
		s.Rival = r.Asked
	}
	for _, other := range all {
		switch {
		case other.State != Writable, other.Started == r.Started, m.ignores(other, r):
		case paused || other.Stuck: // no client's row has gone there meanwhile
			s.Rival, s.Harmless = r.Asked, r.Asked
		case other.Asked.Sub(s.Rival) > fenceDelay:
			s.Beside = true
		}
	}
	return s
}

// observeFollower is observe for a server that takes no writes, of whose run so much is known.
func (m Memory) observeFollower(r Report, known Sighting, all []Report) Sighting {
	s := Sighting{Run: r.Run, At: r.Asked, Harmless: r.Asked, Standby: r.State == Standby || known.isWatched(), LSN: r.LSN, Settled: max(r.Settled, known.Settled), Follows: known.Follows, Slot: cmp.Or(r.Slot, known.Slot)}
	if last := m.Others[r.Address]; last.Started == r.Started || last.LSN == r.LSN { // or it has been rebuilt
		s.AheadOf = last.AheadOf
	}
	for _, p := range all {
		// A standby that is stuck on another branch is neither exactly where the primary is, nor moves along just behind it.
		keepsPace := r.LSN == p.LSN || m.isPrimary(p) && 0 < known.LSN && known.LSN < r.LSN && m.Seen.floor() <= r.LSN && r.LSN <= p.LSN
		switch {
		case p.State != Writable, r.State != Standby, !r.mayBeOf(p.Place), p.Started == r.Started:
		case keepsPace && (m.isPrimary(p) || s.Follows == ""):
			s.Follows = p.Started
		case !m.isPrimary(p) && m.isAhead(r, p):
			s.AheadOf = p.Started
		}
	}
	return s
}

// moveTo remembers what the node leaves for a new primary.
func (m Memory) moveTo(next Run) Memory {
	m.Former = slices.DeleteFunc(slices.Clone(m.Former), func(p Place) bool { return p == next.Place || p == m.Place })
	if m.Address != "" && m.Address != next.Address && (m.Started != next.Started || next.Started == "") {
		m.Former = append(m.Former, m.Place)
	}
	m.Left = slices.DeleteFunc(slices.Clone(m.Left), func(system string) bool { return system == next.System })
	if !next.mayBeOf(m.Place) {
		m.Left, m.Progress = append(m.Left, m.System), Progress{Alive: m.Alive}
	}
	m.Run = Run{Place{next.Address, cmp.Or(next.System, m.System), cmp.Or(next.Timeline, m.Timeline)}, next.Started}
	m.Contested, m.Ordered, m.Covers = false, false, nil
	return m
}
