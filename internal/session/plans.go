package session

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/lease"
	"pgcarpool/internal/session/plain"
	"pgcarpool/internal/upstream/backend"
)

// A backend keeps the plans of its functions from one client to the next. A plan holds what its maker's settings and role
// made of a text, and the tables that its names stood for then. So it serves only a client that could have made it.

// sharing says whose the statements and plans on a backend are.
type sharing uint8

const (
	shared    sharing = iota // they may be other clients', and may serve the next
	withdrawn                // the client has done something by which they would be wrong. The statements are gone
	private                  // so are the plans, and what is there now goes with the scrub
)

// profile is all of a session that a plan may hold.
type profile struct {
	settings, parsing backend.Settings
	roles             string         // that the transaction has taken
	switcher          *plain.Verdict // of code that takes roles itself
}

// plans is what is known of those of a backend's functions.
type plans struct {
	profile
	since   plain.Moment // when the first was made; zero if there is none
	changes uint64       // of definitions, by then
}

// planLife bounds how long a plan misses a table that is made elsewhere, earlier in its search path.
const planLife = plain.Moment(time.Minute)

func (p *plans) expire() {
	if p.since != 0 {
		p.since = -planLife
	}
}

// shapesPlans reports whether a plan may hold a setting's value. Only a function that claims to be IMMUTABLE could put in any other.
func shapesPlans(name string) bool {
	return !backend.IsCustom(name) && name != applicationName && !strings.HasSuffix(name, "_timeout")
}

func (s *session) profileFor(roles []string) profile {
	return profile{settings: s.shaping, parsing: s.parsing, roles: strings.Join(roles, "\x00")}
}

// spoils reports whether a statement makes the backend's statements and plans wrong for its client, or its client's for others.
func (s *session) spoils(summary *classify.Summary, v *plain.Verdict) bool {
	const spoiling = plain.AnySetting | plain.Temporary | plain.Definitions | plain.Statements | plain.ReadsStatements | plain.Plans | plain.Compiles
	l := s.link
	leavesRole := (l.ended || l.closes && summary.Runs || summary.Has(classify.RollbackTo)) && len(l.reach.Roles) > 0
	return kindsOf(v).Has(spoiling) || slices.ContainsFunc(v.Settings, shapesPlans) || summary.Has(classify.DeallocateAll, classify.DiscardAll) ||
		leavesRole || slices.Contains(v.Roles, plain.Unknown)
}

// withdraw closes the statements that are not the client's.
func (l *link) withdraw() {
	if l.sharing != shared {
		return
	}
	l.sharing = withdrawn
	kept, own := l.kept, l.own
	skipped := op{hidden: true, undone: func() { l.sharing, l.kept, l.own = shared, kept, own }}
	for _, k := range kept {
		l.close(wire.KindStatement, k.name, skipped)
	}
	for i, name := range ownNames {
		if own&(1<<i) != 0 {
			l.close(wire.KindStatement, name, skipped)
		}
	}
	l.kept, l.own = nil, 0
}

// plansSuit reports whether the backend's plans may serve code that runs under a profile.
func (s *session) plansSuit(want profile) bool {
	l, p := s.link, &s.link.plans
	if p.since == 0 || l.sharing == private {
		return true
	}
	// A session of its own would have made none before its first call.
	return l.sharing == shared && p.profile == want && p.changes == s.catalog.Changes() &&
		p.since >= max(s.firstCall, s.catalog.lastChange(), plain.Now()-planLife)
}

// fitPlans comes ahead of a statement, and drops the plans that it must not meet. idle says that no message of the
// client's has come yet, and early that nothing may take the transaction's snapshot. The caller must check s.skipping.
func (s *session) fitPlans(summary *classify.Summary, v *plain.Verdict, idle, early bool) error {
	l := s.link
	if s.spoils(summary, v) {
		l.withdraw()
	}
	runsCode := kindsOf(v).Has(plain.RunsCode)
	if !runsCode && (!idle || l.sharing != withdrawn) { // which is best settled now, before the client has parsed anything
		return nil
	}
	roles := l.reach.Roles
	if idle {
		roles = v.Roles
	}
	want := s.profileFor(roles)
	if len(v.Roles) > 0 {
		want.switcher = v
	}
	if runsCode && s.firstCall == 0 {
		s.firstCall = plain.Now()
	}
	if !s.plansSuit(want) {
		if early {
			l.withdraw()
			return nil
		}
		if err := s.dropPlans(idle); err != nil {
			return err
		}
	}
	if l.plans.since == 0 && l.sharing == withdrawn {
		l.sharing = private
	}
	if l.plans.since == 0 && runsCode {
		l.plans = plans{want, plain.Now(), s.catalog.Changes()}
	}
	return nil
}

func (s *session) dropPlans(idle bool) error {
	l := s.link
	if l.adjusted { // or the server would read the literals of the client's statements anew
		s.statements.Leave()
	}
	old := l.plans
	queue := func() error {
		l.runAs("DISCARD PLANS", op{hidden: true, undone: func() { l.plans, l.sharing = old, min(l.sharing, withdrawn) }})
		return nil
	}
	if l.plans = (plans{}); idle || s.tx == wire.TxIdle && !l.bound { // the client's statement may need a transaction of its own
		return s.apart(func() error { l.undefer(); return queue() })
	}
	return queue()
}

// ownNames are those of the lease's statements, by their numbers.
var ownNames = func() (names [lease.Statements][]byte) {
	for i := range names {
		names[i] = []byte(string(ownName) + strconv.Itoa(i))
	}
	return names
}()

// executeOwn executes a statement that the backend keeps, unless its client could see that.
func (l *link) executeOwn(st lease.Statement, o op, args ...string) {
	if l.sharing != shared {
		l.execute(st.SQL, o, args...)
		return
	}
	name, bit := ownNames[st.Number], uint16(1)<<st.Number
	if l.own&bit == 0 {
		parse := o
		l.own, parse.undone = l.own|bit, func() { l.own &^= bit }
		l.parseAs(name, []byte(st.SQL), nil, parse)
	}
	l.bindAndExecute(nil, name, o, args)
}

// maxPlaced is the most statements of a client's that are closed one by one.
const maxPlaced = 128

// closePlaced closes the statements that the backend has under the client's names.
func (s *session) closePlaced() {
	l := s.link
	s.statements.Leave()
	placed := l.placed
	for i := range placed {
		l.close(wire.KindStatement, placed[i].Bytes(), op{hidden: true, asked: true, undone: func() { l.placed = placed }})
	}
	l.placed = nil
}

func (l *link) notePlaced(name []byte) {
	if len(name) > 0 && len(l.placed) <= maxPlaced {
		l.placed = append(l.placed, classify.NameOf(name))
	}
}

// keepsPlans reports whether the backend's statements and plans may outlast the lease.
func (l *link) keepsPlans() bool {
	return l.check == passed && l.sharing == shared && len(l.placed) <= maxPlaced && !l.reach.doubted && !l.reach.Kinds.Has(plain.Statements)
}

// forgetPlans follows a scrub of everything.
func (l *link) forgetPlans() {
	l.sharing, l.plans, l.kept, l.own, l.placed, l.reads = shared, plans{}, nil, 0, nil, ""
}
