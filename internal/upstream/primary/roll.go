package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// lastChance is how long hosts are waited for once a choice can be made without them.
const lastChance = 500 * time.Millisecond

var errOvertaken = errors.New("the primary changed during the login")

// roll is one roll call. It owns the backends of its answers, until conclude returns one.
type roll struct {
	u          *Upstream
	by         caller
	orders     Orders
	generation uint64 // when it began
	primary    string // likewise
	early      bool   // the primary has not had connect-timeout to answer
	answers    []answer
}

func (u *Upstream) newRoll(by caller, paused bool) *roll {
	r := &roll{u: u, by: by, orders: Orders{Fenced: u.Config().Fenced, Paused: paused}, generation: u.Generation(), primary: u.Primary()}
	for _, address := range u.preferred() {
		r.answers = append(r.answers, answer{Report: Report{Run: Run{Place: Place{Address: address}}}})
	}
	return r
}

func (r *roll) close() {
	for _, a := range r.answers {
		if a.conn != nil {
			a.conn.Quit()
		}
	}
}

// call asks the hosts that have not been asked, and then all but the candidate again, if Choose wants that.
func (r *roll) call(ctx context.Context) {
	r.ask(ctx, func(a answer) bool { return a.State == Unasked })
	if ctx.Err() != nil {
		return
	}
	if choice := r.choose(ctx); choice.Again {
		r.ask(ctx, func(a answer) bool { return a.Address != choice.Candidate })
	}
}

// ask logs in at the chosen hosts at once. Each counts as silent until it answers.
func (r *roll) ask(ctx context.Context, chosen func(answer) bool) {
	type arrival struct {
		index int
		answer
	}
	asking, stop := context.WithCancel(ctx)
	defer stop()
	arrivals, pending := make(chan arrival), 0
	for i, a := range r.answers {
		if chosen(a) {
			if pending++; a.conn != nil {
				a.conn.Quit()
			}
			r.record(i, answer{Report: silence(a.Address), err: a.err})
			go func() { arrivals <- arrival{i, r.u.visit(asking, a.Address, r.by)} }()
		}
	}
	for hurried := false; pending > 0; pending-- {
		switch choice := r.choose(ctx); {
		case choice.Again, choice.Evidence != "" && r.u.Follows():
			stop()
		case choice.Evidence != "" && !hurried:
			hurried = true
			time.AfterFunc(lastChance, stop)
		}
		if a := <-arrivals; a.State != Unasked {
			r.record(a.index, a.answer)
		}
	}
}

func (r *roll) record(i int, a answer) {
	if r.early && a.Address == r.primary && a.State == Silent {
		a.State = Late
	}
	r.answers[i] = a
}

func (r *roll) reports() (reports []Report) {
	for _, a := range r.answers {
		reports = append(reports, a.Report)
	}
	return reports
}

// choose returns what the answers so far amount to. It changes nothing.
func (r *roll) choose(ctx context.Context) Choice {
	ctx, cancel := context.WithTimeout(ctx, r.u.Config().ConnectTimeout)
	defer cancel()
	for i := range r.answers {
		a := &r.answers[i]
		if a.conn != nil && a.LSN != 0 && slices.ContainsFunc(r.answers, func(other answer) bool { return other.State == Standby && other.LSN > a.LSN }) {
			a.catchUp(ctx)
		}
	}
	reports, objected := r.reports(), r.u.objected.Load()
	r.u.mu.Lock()
	r.u.gatherReplies()
	m, inherited, follows := r.u.memory, r.u.inherited, r.u.appointed != nil
	escapes := r.u.history.senders.mayEscape(m, reports)
	for i, a := range r.answers {
		reports[i].Escapes = escapes
		reports[i].Objected = a.Objected || objected != nil && *objected == a.Started
		reports[i].Descends = a.State == Writable && r.u.history.descends(m.Progress, m.sighting(a.Run), a, r.orders.Paused)
	}
	r.u.mu.Unlock()
	open := slices.IndexFunc(r.answers, func(a answer) bool { return a.conn != nil })
	switch {
	case follows && open >= 0: // visit has turned all others down
		return Choice{Memory: m.moveTo(reports[open].Run), Evidence: Unchanged}
	case follows:
		return Choice{Memory: m}
	case r.u.Config().Standby:
		return chooseStandby(m, r.offers(), r.orders)
	case inherited && reports[0].Place == m.Place:
		m.Started = reports[0].Started
	}
	return Choose(m, reports, r.orders)
}

// conclude puts the choice in force, and returns the chosen host's backend, if it has one.
func (r *roll) conclude(ctx context.Context) (*backend.Conn, error) {
	u := r.u
	u.choosing.Lock()
	defer u.choosing.Unlock()
	if u.Generation() != r.generation { // its answers are out of date
		return r.takeBackend(errOvertaken)
	}
	was, choice := u.Memory(), r.choose(ctx)
	for _, a := range r.answers {
		u.vote(ctx, a.Report, r.reports())
	}
	i := slices.IndexFunc(r.answers, func(a answer) bool { return a.Address == choice.Memory.Address })
	if choice.Evidence == Watched && !r.orders.Fenced && r.answers[i].conn != nil {
		if err := u.tally(ctx, &r.answers[i]); err != nil {
			return nil, fmt.Errorf("%s: %w", r.answers[i].Address, err)
		}
		choice = r.choose(ctx)
	}
	u.noteStandbys(r.reports())
	if choice.Objection != nil && r.by.kind == backend.Own {
		u.candidate.Store(&choice.Candidate)
	}
	if r.by.kind == backend.Own {
		u.deputy.Store(was.deputyAmong(r.answers))
	}
	if choice.Evidence == "" {
		u.note(ctx, choice.Memory)
		return nil, r.failure(choice)
	}
	if r.answers[i].Started != was.Started {
		if err := r.awaitStandby(&r.answers[i]); err != nil {
			return nil, err
		}
	}
	if err := r.enter(ctx, was, choice, r.answers[i]); err != nil {
		return nil, err
	}
	u.lags.Store(false)
	return r.takeBackend(r.answers[i].err)
}

// takeBackend returns a backend of the run in use, or else an error.
func (r *roll) takeBackend(otherwise error) (*backend.Conn, error) {
	for i, a := range r.answers {
		if a.conn != nil && r.u.admit(a) {
			r.answers[i].conn = nil
			return a.conn, nil
		}
	}
	if otherwise == nil {
		otherwise = errOvertaken
	}
	return nil, otherwise
}

// note is keep, and has the node's other processes stop if there is a new contest.
func (u *Upstream) note(ctx context.Context, m Memory) {
	was := u.Memory()
	if u.keep(m); m.Contested && !was.Contested && was.Address != "" {
		if err := u.announce(context.WithoutCancel(ctx), Appointment{}); err != nil {
			u.log.Warn("the node's other processes have not all followed", "error", err)
		}
	}
}

// keep takes what Choose has noted, if that is no new run. The health checks may have got further meanwhile.
func (u *Upstream) keep(m Memory) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.appointed == nil {
		m.Progress = u.memory.Progress
		u.remember(m)
	}
}

// enter starts on the chosen run, after the node's other processes have left any other.
func (r *roll) enter(ctx context.Context, was Memory, choice Choice, chosen answer) error {
	u, next, seen := r.u, choice.Memory, was.sighting(chosen.Run)
	u.mu.Lock()
	isNew := chosen.Started != u.started || chosen.Address != was.Address
	u.mu.Unlock()
	if isNew && chosen.conn == nil {
		return chosen.err
	}
	if old := r.answers[0]; isNew && old.Started == was.Started && old.State >= ReadOnly && !u.Config().Standby {
		u.lookBack(ctx)
	}
	if isNew || was.Contested {
		if err := u.announce(ctx, Appointment{chosen.Run, seen.Follows, seen.Slot, seen.Settled, was.Started, chosen.vouched}); err != nil {
			return err
		}
	}
	if !isNew {
		u.keep(next)
		return nil
	}
	if seen = u.weigh(ctx, seen, &chosen); was.Started != "" && !u.Config().Standby {
		if err := r.sealAhead(ctx, chosen); err != nil {
			return err
		}
	}
	u.mu.Lock()
	if !u.mayUse(chosen.Run) {
		u.mu.Unlock()
		return errNotAppointed
	}
	if next.mayBeOf(was.Place) {
		next.Progress = u.memory.Progress
	}
	rewound := u.resume(&next.Progress, seen, chosen)
	u.remember(next)
	u.started, u.inherited = chosen.Started, false
	generation := u.generation.Add(1)
	u.mu.Unlock()

	if version := chosen.conn.Param("server_version"); u.Config().Standby {
		u.log.Info("found a standby", "address", chosen.Address, "version", version, "generation", generation)
	} else {
		u.log.Info("found the primary", "address", chosen.Address, "version", version, "timeline", chosen.Timeline, "generation", generation, "evidence", choice.Evidence)
	}
	if rewound {
		u.log.Warn("the primary lacks commits that its predecessor had, so all clients are disconnected")
	}
	return nil
}

// weigh adds to the evidence on a new run what the node's newest process has seen of it, and which commits it has.
func (u *Upstream) weigh(ctx context.Context, seen Sighting, next *answer) Sighting {
	u.mu.Lock()
	if a := u.appointed; a != nil {
		if a.Follows+a.Slot != "" {
			seen = Sighting{Standby: true, LSN: next.LSN, Settled: a.Settled, Follows: a.Follows, Slot: a.Slot}
		}
		if a.Succeeds == u.history.of.Started {
			next.vouched = a.Shares
		}
	}
	shared := u.history.sharedWith(u.memory.Progress, seen, *next).LSN
	u.mu.Unlock()
	if shared != 0 {
		next.commits = u.askCommits(ctx, next.conn, shared)
	}
	return seen
}

// admit gives a's backend its generation, if it is of the run in use.
func (u *Upstream) admit(a answer) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.uses(a.Run) {
		return false
	}
	u.silent.Store(false)
	u.history.noteRecovery(a.conn.RecoveredTo())
	if u.Admit(a.conn, u.Generation(), u.memory.System, u.history.rewinds) && !u.Config().Standby {
		u.history.noteRecount()
	}
	return true
}
