package session

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/statements"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// Package residue decides what a backend's earlier clients mean for this one. Here it gets its facts, and the server's answers.

// useOf describes a statement of the present transaction.
func (s *session) useOf(v *plain.Verdict) residue.Use {
	w := &s.link.work
	u := residue.Use{
		Client: &s.history, Statement: v, May: reach.KindsOf(v), Adjusts: statements.Adjusts(v) || len(v.Schemas) > 0, Adjusted: w.statements.Adjusted || len(w.reach.Schemas) > 0,
		Profile: residue.Profile{Planning: s.env.Shaping, Parsing: s.env.Parsing}, Settings: s.env.Settings,
		Edits: (v.Kinds | w.reach.Kinds).Has(plain.EditsProjected),
		Now:   plain.Now(), Began: s.link.check.Began(), Admitted: max(w.admittedAt, s.leasedAt), LastDDL: s.catalog.LastChange(),
	}
	if len(v.Rights) > 0 {
		u.Roles = s.rolesFor(v)
	}
	return u
}

// rolesFor returns those under which a statement may run.
func (s *session) rolesFor(v *plain.Verdict) []string {
	w := &s.link.work
	if len(w.reach.Roles) > 1 || slices.Contains(w.reach.Roles, plain.Unknown) || len(w.reach.Roles) > 0 && (w.unwound || w.ended || len(w.reach.Defaults) > 0) {
		return append([]string{residue.CurrentRole}, v.Roles...)
	} else if len(w.reach.Roles) > 0 || len(v.Roles) > 0 && len(v.Rights) == 0 {
		return slices.Concat(w.reach.Roles, v.Roles)
	}
	role, _ := s.env.Settings.Get(settings.Role)
	user, _ := s.env.Settings.Get(settings.SessionAuthorization)
	if user == "" {
		role = cmp.Or(role, s.link.defaults.Role)
	}
	if role == "" || role == carry.NoRole || role == settings.Unset {
		role = cmp.Or(user, settings.RoleValue(s.client.Login.Defaults.Role(), s.client.Login.User))
	}
	return append([]string{role}, v.Roles...)
}

// suits reports whether a backend that has just been leased can serve a request. A loss shows at the next exchange.
func (s *session) suits(ctx context.Context, held *pool.Lease, n need) bool {
	b, first := &s.link.residue, nothingRuns
	if n.first != nil && b.HasCode() {
		first = s.resolve(n.first, n.params)
	}
	r := residue.Request{
		Use: s.useOf(first), Begun: s.txn.Deferred(), Opens: n.first != nil && s.summaryOf(n.first).Opens,
		HadTemporary: s.statements.HadTemporary, TempBuffers: b.HadTemporary && s.needsTempBuffers(n.first),
	}
	r.CommitsUnasked = first.Kinds.Has(plain.Projects) && s.commitsUnasked(s.summaryOf(n.first), first)
	if definitions, since, mayReachNew := b.Doubts(&r); len(definitions) > 0 && !s.areUnchanged(definitions, since, mayReachNew) {
		b.Spoil(residue.Redefined)
	} else if b.TestsRights(first, true) {
		r.Roles = s.rolesFor(first)
		if q := b.Question(&r.Use, true); q != nil {
			rows, _ := s.askCatalog(q.SQL())
			b.Answer(q, rows)
		}
	}
	fit, why := b.Fit(&r)
	if s.lease.Borrowed = fit == residue.Borrow; fit == residue.Serve || fit == residue.Borrow && held.Irreplaceable(ctx) {
		return true
	}
	b.Spoil(why)
	return false
}

// areUnchanged takes what residue.Doubts returns. The backend is idle.
func (s *session) areUnchanged(definitions []*plain.Verdict, since plain.Moment, mayReachNew bool) bool {
	stale := func(v *plain.Verdict) bool { return v.Verified() == 0 || reach.IsClosed(v) }
	if slices.ContainsFunc(definitions, stale) {
		return false
	}
	oldest := s.leasedAt
	for _, v := range definitions {
		oldest = min(oldest, v.Verified())
	}
	if mayReachNew && !s.catalog.WasQuiet(oldest, s.leasedAt) {
		since = max(since, s.link.check.QuietSince(s.catalog.Database))
	}
	changed, err := s.catalog.Refresh(s.askCatalog, since, definitions)
	return !changed && err == nil && !slices.ContainsFunc(definitions, stale)
}

// askAboutCode comes ahead of mayRun, and asks what that needs to know of compiled code.
func (s *session) askAboutCode(text *classify.Summary, v *plain.Verdict) error {
	if len(v.Rights)+len(v.Declares) == 0 || s.txn.Failed() || text.Early && !s.link.statements.MayRunApart() { // a query would take the snapshot
		return nil
	}
	s.link.work.admittedAt = plain.Now()
	b, u := &s.link.residue, s.useOf(v)
	if names := b.MayBeHidden(&u); len(names) > 0 {
		rows, err := s.link.Ask(relay.Query{SQL: fmt.Sprintf(residue.TemporaryTypesSQL, sqltext.TextArray(names)), Place: relay.Ahead(s.link.statements.MayRunApart())})
		if b.NoteMade(slices.Concat(rows...)); err != nil {
			return err
		}
	}
	if q := b.Question(&u, false); q != nil && (v.Kinds.Has(plain.KeepsRight) || b.Objection(&u) != residue.None) {
		rows, err := s.link.Ask(relay.Query{SQL: q.SQL(), Place: relay.Ahead(s.link.statements.MayRunApart())})
		b.Answer(q, rows)
		return err
	}
	return nil
}

// objection returns the error for a statement that must not meet what the backend has compiled, or nil.
func (s *session) objection(text *classify.Summary, v *plain.Verdict) *wire.Error {
	if !s.link.residue.HasCode() {
		return nil
	}
	u := s.useOf(v)
	u.CommitsUnasked = v.Kinds.Has(plain.Projects) && s.commitsUnasked(text, v)
	why := s.link.residue.Objection(&u)
	if why == residue.OldProjection { // so that another try gets another backend
		s.link.residue.Spoil(why)
	}
	return why.Refusal()
}

// noteCompiled takes the verdict on a statement that is about to run, or has.
func (s *session) noteCompiled(v *plain.Verdict) {
	u := s.useOf(v)
	s.link.residue.NoteCode(&u, s.link.work.reach.Kinds.Has(plain.KeepsStyle))
}

// distrustPlans follows a client's DISCARD, after which no backend's older plans may serve it.
func (s *session) distrustPlans() {
	s.merger.DiscardPlans()
	s.history.DiscardPlans(plain.Now())
	s.statements.DiscardPlans()
}

// loadLibraries is for an idle backend. Validating a function in C loads its file, and unlike LOAD needs no superuser.
// A loss shows at the next exchange.
func (s *session) loadLibraries() {
	for library, oid := range s.link.residue.Unloaded(&s.history, s.env.Settings) {
		function := strconv.FormatUint(uint64(oid), 10)
		if library == "plpgsql" {
			function = "plpgsql_call_handler"
		}
		if _, err := s.askShielded("SELECT fmgr_c_validator($1::regproc::oid)", function); err == nil {
			s.link.residue.NoteLoaded(library, oid)
		} else if sqlerr.IsRefusal(err) {
			s.history.ForgetLibrary(library)
		}
	}
}
