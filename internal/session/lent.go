package session

import (
	"cmp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/check"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/link"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// On a lent backend a reset would give another value than the client's; see environ.Loan. So only statements run there that
// are proved to reset nothing unseen, and that proof is confirmed before their answers end, and before they commit.

// profileLogin returns the login and the settings under which to read the profile of a client with some settings.
func (s *session) profileLogin(values settings.Set) (backend.Login, settings.Set) {
	login := s.fullLogin()
	if s.env.Loan != nil && s.advice.LendsProfiles() {
		login.Startup, values = s.env.Loan.Split(values)
	}
	return login, values
}

// loanFor says whether a request can begin on a lent backend, as far as the definitions are known.
func (s *session) loanFor(n need, pins bool) pool.Loan {
	if s.env.Loan == nil || s.env.ResetsName || !s.env.Watched.Counts || pins || n.first == nil || n.overtaken || !s.env.Lent && !s.advice.Scarce() && !n.refused {
		return pool.NoLoan
	}
	text, v := s.summaryOf(n.first), s.resolve(n.first, n.params)
	fits := v.Unread && s.link == nil || !s.env.Loan.Resets(&v.State) && !v.Kinds.Has(plain.TimesStatement) && s.fitsLoan(text, v, s.txn.Deferred())
	if st := s.executedBy(n.first); st != n.first {
		claim := plain.Parse(st.SQL, s.env.Dialect, st.Params())
		v = s.prove(&claim, nil)
		fits = fits && !s.env.Loan.Shows(v) && !s.env.Loan.Resets(&v.State)
	}
	switch {
	case !fits:
	case n.class != pool.Session || s.current.Syncs && !s.current.Continues && !text.Opens && !s.txn.Deferred():
		return pool.LoneLoan
	case !s.advice.Unfit():
		return pool.LongerLoan
	}
	return pool.NoLoan
}

// chooseLoan decides whether the next backend is a lent one. Once the server has refused one kind, the login may have some of the other left.
func (s *session) chooseLoan(n *need, pins bool) {
	if n.loan = s.loanFor(*n, pins); n.unfit {
		n.loan = pool.NoLoan
	}
	lent := n.loan != pool.NoLoan && (n.refused && !n.refusedLent || !n.refused && s.advice.Lends(n.loan))
	if lent && !s.catalog.MayLend(s.aside) {
		lent, n.loan = false, pool.NoLoan
	}
	if lent != s.env.Lent {
		s.setSettings(s.env.SetLent(lent))
	}
	if lent || n.refused {
		n.loan = pool.NoLoan
	}
}

// fitsLoan reports whether a text shows no loan, and leaves room to confirm that before it commits.
func (s *session) fitsLoan(text *classify.Summary, v *plain.Verdict, inBlock bool) bool {
	staysOpen := (text.Opens || inBlock) && !text.Has(classify.Commit, classify.Rollback)
	return !s.env.Loan.Shows(v) && (staysOpen || !link.MayRunCode(text, v.Kinds) || link.CommitsAtSync(text) && (s.link == nil || !s.link.Work.Mixed))
}

// refusesLoan fails a statement that must not run on a lent backend, if it is on one.
func (s *session) refusesLoan(text *classify.Summary, v *plain.Verdict) bool {
	l, loan := s.link, s.env.Loan
	if s.catalog.NoteStatement(v); loan == nil || !s.env.Lent && s.advice.Unfit() {
		return false
	}
	fits := s.fitsLoan(text, v, s.link.InBlock())
	if loan.Resets(&v.State) {
		fits = fits && !l.Work.Mixed && loan.MayRestore(text, v, l.Work.Reach.Runs || !s.link.InBlock()) && (!text.Has(classify.DiscardAll) || s.holds != 0)
	}
	if !fits && !v.Unread && (l.Bound || s.env.Lent || v.Kinds.Has(plain.RunsCode) && text.Plannable && text.Count == 1) { // such code is likely to come in a transaction too
		s.advice.NoteUnfit()
	}
	if !fits && s.env.Lent {
		l.Fail(sqlerr.Lent())
	}
	return !fits && s.env.Lent
}

// leadUpToLentExecute takes a portal, and the statement of a Bind that came just before it, or nil. The node does not know what most other portals hold.
func (s *session) leadUpToLentExecute(portal []byte, bound *prepared.Statement) {
	w := &s.link.Work.Lent
	if w.Executing = nil; !s.env.Lent {
		return
	} else if bound != nil && string(portal) == w.Portal {
		w.Executing = bound.Summary
	} else if w.Strays || len(w.Admitted) > 0 {
		s.advice.NoteUnfit()
		s.link.Fail(sqlerr.Lent())
	}
}

// vetLent confirms the proofs of what has run on a lent backend, and returns the error for the client if they do not hold.
// ask runs a query in its transaction.
func (s *session) vetLent(ask func(sql string) ([][]string, error)) (*wire.Error, error) {
	l := s.link
	l.Work.Lent.Unvetted = false
	rows, err := ask(check.PeekSQL)
	if err != nil || l.Check.HoldsSoFar(rows, s.catalog.Database) {
		return nil, err
	}
	verdicts := l.Work.Reach.ToRefresh()
	patience := s.m.pool.Patience(pool.Lookup)
	if l.Precious { // there may be no other backend
		patience = asideTimeout
	}
	changed, err := s.catalog.Refresh(s.asideFor(patience), plain.Now(), verdicts)
	safe := err == nil && s.catalog.LacksResets(s.asideFor(patience))
	if s.signals.Cancelled() {
		return sqlerr.Cancelled(), nil
	}
	unspelt := func(v *plain.Verdict) bool {
		return s.env.Loan.Shows(v) || s.env.Loan.Resets(&v.State) && reach.RestsOnDefinitions(v)
	}
	if !safe || l.Work.Reach.IsFull() || slices.ContainsFunc(verdicts, unspelt) {
		if safe && l.InBlock() {
			s.advice.NoteUnfit()
		}
		return sqlerr.Lent(), nil
	}
	if rows, err = ask(lease.ChangedMeanwhileSQL(changed && l.Work.Reach.Kinds.Has(plain.RunsCode), l.Witnessed)); len(rows) == 0 && err == nil && changed {
		rows, err = ask(s.env.Loan.LostSQL())
	}
	if len(rows) > 0 { // it may have run a third version
		s.catalog.NoteChurn()
		return sqlerr.Lent(), nil
	}
	return nil, err
}

// vetLentWithin is for a request that has yet to end.
func (s *session) vetLentWithin() error {
	l := s.link
	if !l.Work.Lent.Unvetted {
		return nil
	}
	refusal, err := s.vetLent(func(sql string) ([][]string, error) { return l.Ask(relay.Query{SQL: sql, Place: relay.Behind}) })
	if refusal != nil {
		l.Fail(refusal)
		return l.CatchUp()
	}
	return cmp.Or(err, l.Hear())
}

// vetLentInBlock is for one that has left a block open.
func (s *session) vetLentInBlock() error {
	l := s.link
	if s.txn.Idle() {
		return nil
	}
	var refusal *wire.Error
	err := s.link.RestoreLent(false)
	if err == nil && l.Work.Lent.Unvetted && s.txn.Open() {
		refusal, err = s.vetLent(func(sql string) ([][]string, error) {
			return l.Ask(relay.Query{Queue: func() { l.Run(sql) }})
		})
	}
	if sqlerr.IsRefusal(err) { // which has failed the block
		s.out, l.Work.Failed = sqlerr.From(err).Append(s.out), true
		return nil
	} else if refusal == nil {
		return err
	}
	l.Fail(refusal)
	l.Sync(relay.Hidden())
	return l.Exchange()
}
