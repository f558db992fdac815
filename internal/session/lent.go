package session

import (
	"cmp"
	"context"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/check"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/link"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// On a lent backend a reset would give another value than the client's; see environ.Loan. Merged reads use one to spare logins,
// since a convoy is rolled back, and a read that it cannot confirm runs on its client's own kind.
//
// A request that passes through has no such way back. So it borrows only if the server refuses its client's login, which would end the session.
// It must be a single statement that is known in full, and is proved not to tell the difference. That proof is confirmed before it commits.

// profileLogin returns the login and the settings under which to read the profile of a client with some settings.
func (s *session) profileLogin(values settings.Set) (backend.Login, settings.Set) {
	login := s.fullLogin()
	if s.env.Loan != nil && s.advice.LendsProfiles() {
		login.Startup, values = s.env.Loan.Split(values)
	}
	return login, values
}

// mayBorrow reports whether a request can run on a lent backend, as far as the definitions are known.
func (s *session) mayBorrow(n need) bool {
	if !n.lone || n.unfit || s.env.Loan == nil || s.env.ResetsName || !s.env.Watched.Counts || s.listener.HasListened() {
		return false
	}
	text, v := s.summaryOf(n.first), s.resolve(n.first, n.params)
	fits := s.fitsLoan(text, v) && !v.Kinds.Has(plain.TimesStatement) || v.Unread && s.link == nil && s.fitsLoan(text, nothingRuns)
	st := s.executedBy(n.first)
	if st != n.first {
		claim := plain.Parse(st.SQL, s.env.Dialect, st.Params())
		fits = fits && s.env.Loan.Allows(s.prove(&claim, nil))
	}
	return fits && (!s.summaryOf(st).Strings || len(classify.ClockLiterals(st.SQL, s.env.Dialect)) == 0) // those may pin it
}

// isLone reports whether the current request is a whole transaction of one statement, or only prepares one.
func (s *session) isLone() bool { return s.current.Syncs && !s.current.Continues && s.txn.Between() }

// chooseLoan decides whether the next backend is a lent one.
func (s *session) chooseLoan(n need, pins bool) {
	if lent := n.refused && !pins && s.mayBorrow(n); lent != s.env.Lent {
		s.setSettings(s.env.SetLent(lent))
	}
}

// ridesLent reports whether the client's reads join convoys on lent backends.
func (s *session) ridesLent() bool {
	return s.env.Lent || s.env.Loan != nil && s.env.Watched.Counts && s.advice.Lends()
}

// couldRideLent reports whether that might have spared a request its backend.
func (s *session) couldRideLent(n need) bool {
	return s.env.Loan != nil && (n.purpose == pool.Convoy || n.lone && s.rider.Considers(n.first))
}

// fitsLoan reports whether a text cannot tell a lent backend from its client's own kind, and leaves room to confirm that before it commits.
func (s *session) fitsLoan(text *classify.Summary, v *plain.Verdict) bool {
	inert := !link.MayRunCode(text, v.Kinds) && !text.Opens && !text.Has(classify.Prepare)
	return s.env.Loan.Allows(v) && (inert || link.CommitsAtSync(text))
}

// refusesLoan fails a statement that must not run on the lent backend that its client has. Its definitions have changed since it was given that,
// or a fault has kept it there.
func (s *session) refusesLoan(text *classify.Summary, v *plain.Verdict) bool {
	refuses := s.env.Lent && (!s.fitsLoan(text, v) || s.holds != 0 && !text.Recovers())
	if refuses {
		s.link.Fail(sqlerr.Lent())
	}
	return refuses
}

// witnessLoan comes ahead of a request on a lent backend.
func (s *session) witnessLoan(n need) {
	l := s.link
	l.Leftovers, l.Witnessed = append(l.Leftovers, lease.Witness), nil
	v := s.resolve(n.first, n.params)
	params := n.first.Params()
	if n.first.Desc != nil {
		params = n.first.Desc.Params
	}
	l.Work.Lent.Bare = !v.Kinds.Has(plain.RunsCode) && v.IsBare(n.first.SQL, s.env.Dialect, params)
	l.Work.Lent.Nameless = l.Work.Lent.Bare && v.NamesNoTable()
}

// vetLent confirms the proof of what has run on a lent backend, and fails it if that does not hold. Its request has yet to end.
func (s *session) vetLent() error {
	l := s.link
	if !l.Work.Lent.Unvetted {
		return nil
	}
	l.Work.Lent.Unvetted = false
	refusal, err := s.objectionToLent()
	if refusal != nil {
		l.Fail(refusal)
		return l.CatchUp()
	}
	return cmp.Or(err, l.Hear())
}

// askBesideLent is a catalog.Ask for a client whose login the server refuses. That may have no other backend, so the node's own role then reads.
func (s *session) askBesideLent(sql string, args ...string) (rows [][]string, err error) {
	if ready, _ := s.m.pool.Aside(s.client.Login); !ready {
		ctx, cancel := context.WithTimeout(s.signals.Context(), s.m.pool.Patience(pool.Lookup))
		defer cancel()
		err = s.m.pool.WithOwnIn(ctx, s.client.Login.Database, func(ctx context.Context, conn *backend.Conn) (err error) {
			if !conn.Defaults.SameDatabase(s.client.Login.Defaults) { // the node has left one that is being dropped or renamed
				return sqlerr.Lent()
			}
			rows, err = conn.QueryPreparedBehind(ctx, catalog.Shield(), sql, args...)
			return err
		})
		if err == nil {
			return rows, nil
		}
	}
	return s.aside()(sql, args...)
}

func (s *session) objectionToLent() (*wire.Error, error) {
	l := s.link
	ask := func(sql string) ([][]string, error) { return l.Ask(relay.Query{SQL: sql, Place: relay.Behind}) }
	rows, err := ask(check.PeekSQL)
	if err != nil || l.Work.Lent.Nameless || l.Check.HoldsSoFar(rows, s.catalog.Database) {
		return nil, err
	}
	verdicts := l.Work.Reach.ToRefresh()
	changed, err := s.catalog.Refresh(s.askBesideLent, plain.Now(), verdicts)
	if s.signals.Cancelled() {
		return sqlerr.Cancelled(), nil
	}
	unfit := func(v *plain.Verdict) bool { return !s.env.Loan.Allows(v) }
	if err != nil || l.Witnessed == nil || l.Work.Reach.IsFull() || slices.ContainsFunc(verdicts, unfit) {
		return sqlerr.Lent(), nil
	}

	// It may have run what has come and gone.
	runsCode := l.Work.Reach.Kinds.Has(plain.RunsCode) || slices.ContainsFunc(verdicts, func(v *plain.Verdict) bool { return v.Kinds.Has(plain.RunsCode) })
	if l.Work.Lent.Bare && !runsCode && !changed {
		return nil, nil
	}
	if rows, err = ask(lease.ChangedMeanwhileSQL(changed && runsCode, l.Witnessed)); len(rows) > 0 {
		return sqlerr.Lent(), nil
	} else if err != nil {
		return nil, err
	}
	traces := s.env.LostSQL(l.Work.Reach.Locals)
	if runsCode {
		schemas := s.path()
		for _, v := range verdicts {
			schemas = append(schemas, v.SchemasNamed()...)
		}
		traces = "SELECT FROM (" + traces + ") lost UNION ALL " + lease.SchemasChangedSQL(schemas, l.Witnessed)
	}
	if rows, err = ask(traces); len(rows) > 0 {
		return sqlerr.Lent(), nil
	}
	return nil, err
}
