package session

import (
	"cmp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/check"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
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
	if s.env.Loan == nil || s.env.ResetsName || pins || n.first == nil || n.overtaken || !s.env.Lent && !s.advice.Scarce() && !n.refused {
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
	return !s.env.Loan.Shows(v) && (staysOpen || !mayRunCode(text, v.Kinds) || commitsAtSync(text) && (s.link == nil || !s.link.work.mixed))
}

func mayRunCode(text *classify.Summary, kinds plain.Kinds) bool {
	return text.Runs || text.Analysed || text.Has(classify.Copy, classify.Execute) || kinds.Has(plain.RunsCode|plain.Writes|plain.Definitions|plain.Temporary)
}

// refusesLoan fails a statement that must not run on a lent backend, if it is on one.
func (s *session) refusesLoan(text *classify.Summary, v *plain.Verdict) bool {
	l, loan := s.link, s.env.Loan
	if loan == nil || !s.env.Lent && s.advice.Unfit() {
		return false
	}
	fits := s.fitsLoan(text, v, s.inBlock())
	if loan.Resets(&v.State) {
		fits = fits && !l.work.mixed && loan.MayRestore(text, v, l.work.reach.Runs || !s.inBlock()) && (!text.Has(classify.DiscardAll) || s.holds != 0)
	}
	if !fits && !v.Unread && (l.Bound || v.Kinds.Has(plain.RunsCode) && text.Plannable && text.Count == 1) { // such code is likely to come in a transaction too
		s.advice.NoteUnfit()
	}
	if !fits && s.env.Lent {
		l.Fail(sqlerr.Lent())
	}
	return !fits && s.env.Lent
}

// lentWork is what a transaction on a lent backend still needs.
type lentWork struct {
	unvetted bool // a statement has run, and its proof is yet to be confirmed

	admitted, ran []plain.Default // the resets of the last statement, before and after it has run, until they are completed

	portal    string            // of the last Bind
	executing *classify.Summary // its statement, if the Execute that is being forwarded is known to be of that
	strays    bool              // a reset has been bound, and not executed at once
}

// noteLentBind follows the admission of a Bind.
func (s *session) noteLentBind(portal []byte) {
	if s.env.Lent {
		s.link.work.lent.portal = string(portal)
	}
}

// admitLent takes the resets of a statement that is admitted.
func (s *session) admitLent(v *plain.Verdict) {
	if w := &s.link.work.lent; s.env.Lent {
		w.strays, w.admitted = w.strays || len(w.admitted) > 0, v.Defaults
	}
}

// leadUpToLentExecute takes a portal, and the statement of a Bind that came just before it, or nil. The node does not know what most other portals hold.
func (s *session) leadUpToLentExecute(portal []byte, bound *prepared.Statement) {
	w := &s.link.work.lent
	if w.executing = nil; !s.env.Lent {
		return
	} else if bound != nil && string(portal) == w.portal {
		w.executing = bound.Summary
	} else if w.strays || len(w.admitted) > 0 {
		s.advice.NoteUnfit()
		s.link.Fail(sqlerr.Lent())
	}
}

// noteLentRun takes a text that is about to run, and its resets. It is nil for a FunctionCall, or an unknown portal.
func (s *session) noteLentRun(text *classify.Summary) {
	if w, reached := &s.link.work.lent, &s.link.work.reach; s.env.Lent {
		text, w.executing = cmp.Or(text, w.executing), nil
		resumes := text != nil && (reached.Runs || mayRunCode(text, reached.Kinds)) && !endsTransaction(text) && !text.Early // as FETCH does
		w.unvetted = w.unvetted || text == nil || mayRunCode(text, 0) || resumes
		w.ran, w.admitted = w.admitted, nil
	}
}

// restoreLent completes the resets of the statement that has just run. within says that its pipeline goes on.
func (s *session) restoreLent(within bool) error {
	l := s.link
	resets := l.work.lent.ran
	if l.work.lent.ran = nil; len(resets) == 0 || !within && (s.txn.Failed() || s.txn.Idle() && l.work.failed) {
		return nil
	}
	restore := func() {
		for _, sql := range s.env.Loan.RestoringSQL(resets) {
			l.Run(sql)
		}
	}
	if within {
		restore()
		return nil
	}
	_, err := l.Ask(relay.Query{Queue: restore})
	return err
}

// vetLent confirms the proofs of what has run on a lent backend, and returns the error for the client if they do not hold.
// ask runs a query in its transaction.
func (s *session) vetLent(ask func(sql string) ([][]string, error)) (*wire.Error, error) {
	l := s.link
	l.work.lent.unvetted = false
	rows, err := ask(check.PeekSQL)
	if err != nil || l.check.HoldsSoFar(rows, s.catalog.Database) {
		return nil, err
	}
	verdicts := l.work.reach.ToRefresh()
	patience := s.m.pool.Patience(pool.Lookup)
	if l.precious { // there may be no other backend
		patience = asideTimeout
	}
	changed, err := s.catalog.Refresh(s.asideFor(patience), plain.Now(), verdicts)
	if s.signals.Cancelled() {
		return sqlerr.Cancelled(), nil
	}
	unspelt := func(v *plain.Verdict) bool {
		return s.env.Loan.Shows(v) || s.env.Loan.Resets(&v.State) && reach.RestsOnDefinitions(v)
	}
	if err != nil || l.work.reach.IsFull() || slices.ContainsFunc(verdicts, unspelt) {
		return sqlerr.Lent(), nil
	} else if !changed {
		return nil, nil
	}
	if rows, err = ask(s.env.Loan.LostSQL()); len(rows) > 0 { // it has run a third version
		return sqlerr.Lent(), nil
	}
	return nil, err
}

// vetLentWithin is for a request that has yet to end.
func (s *session) vetLentWithin() error {
	l := s.link
	if !l.work.lent.unvetted {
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
	err := s.restoreLent(false)
	if err == nil && l.work.lent.unvetted && s.txn.Open() {
		refusal, err = s.vetLent(func(sql string) ([][]string, error) {
			return l.Ask(relay.Query{Queue: func() { l.Run(sql) }})
		})
	}
	if sqlerr.IsRefusal(err) { // which has failed the block
		s.out, l.work.failed = sqlerr.From(err).Append(s.out), true
		return nil
	} else if refusal == nil {
		return err
	}
	s.advice.NoteUnfit()
	l.Fail(refusal)
	l.Sync(relay.Hidden())
	return l.Exchange()
}
