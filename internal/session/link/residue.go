package link

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/environ"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/sequences"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/statements"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
	"github.com/pgcarpool/pgcarpool/internal/session/share"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// Package residue decides what a backend's earlier clients mean for this one. Here it gets its facts, and the server's answers.

// UseOf describes a statement of the present transaction.
func (l *Link) UseOf(v *plain.Verdict) residue.Use {
	w := &l.Work
	u := residue.Use{
		Client: l.holder.History, Statement: v, May: reach.KindsOf(v), Adjusts: statements.Adjusts(v) || len(v.Schemas) > 0, Adjusted: w.Statements.Adjusted || len(w.Reach.Schemas) > 0,
		Profile: residue.Profile{Planning: l.holder.Env.Shaping, Parsing: l.holder.Env.Parsing}, Settings: l.holder.Env.Settings,
		Edits: (v.Kinds | w.Reach.Kinds).Has(plain.EditsProjected),
		Now:   plain.Now(), Began: l.Check.Began(), Admitted: max(w.AdmittedAt, *l.holder.LeasedAt), LastDDL: l.holder.Catalog.LastChange(),
	}
	if len(v.Rights) > 0 {
		u.Roles = l.RolesFor(v)
	}
	return u
}

// RolesFor returns those under which a statement may run.
func (l *Link) RolesFor(v *plain.Verdict) []string {
	w := &l.Work
	if len(w.Reach.Roles) > 1 || slices.Contains(w.Reach.Roles, plain.Unknown) || len(w.Reach.Roles) > 0 && (w.Unwound || w.Ended || len(w.Reach.Defaults) > 0) {
		return append([]string{residue.CurrentRole}, v.Roles...)
	} else if len(w.Reach.Roles) > 0 || len(v.Roles) > 0 && len(v.Rights) == 0 {
		return slices.Concat(w.Reach.Roles, v.Roles)
	}
	role, _ := l.holder.Env.Settings.Get(settings.Role)
	user, _ := l.holder.Env.Settings.Get(settings.SessionAuthorization)
	if user == "" {
		role = cmp.Or(role, l.Defaults.Role)
	}
	if role == "" || role == carry.NoRole || role == settings.Unset {
		role = cmp.Or(user, settings.RoleValue(l.holder.Login.Defaults.Role(), l.holder.Login.User))
	}
	return append([]string{role}, v.Roles...)
}

// AskAboutCode comes ahead of mayRun, and asks what that needs to know of compiled code.
func (l *Link) AskAboutCode(text *classify.Summary, v *plain.Verdict) error {
	if len(v.Rights)+len(v.Declares) == 0 || l.Txn.Failed() || text.Early && !l.Statements.MayRunApart() { // a query would take the snapshot
		return nil
	}
	l.Work.AdmittedAt = plain.Now()
	b, u := &l.Residue, l.UseOf(v)
	if names := b.MayBeHidden(&u); len(names) > 0 {
		rows, err := l.Ask(relay.Query{SQL: fmt.Sprintf(residue.TemporaryTypesSQL, sqltext.TextArray(names)), Place: relay.Ahead(l.Statements.MayRunApart())})
		if b.NoteMade(slices.Concat(rows...)); err != nil {
			return err
		}
	}
	if q := b.Question(&u, false); q != nil && (v.Kinds.Has(plain.KeepsRight) || b.Objection(&u) != residue.None) {
		rows, err := l.Ask(relay.Query{SQL: q.SQL(), Place: relay.Ahead(l.Statements.MayRunApart())})
		b.Answer(q, rows)
		return err
	}
	return nil
}

// Objection returns the error for a statement that must not meet what the backend has compiled, or nil.
func (l *Link) Objection(text *classify.Summary, v *plain.Verdict) *wire.Error {
	if !l.Residue.HasCode() {
		return nil
	}
	u := l.UseOf(v)
	u.CommitsUnasked = v.Kinds.Has(plain.Projects) && l.CommitsUnasked(text, v)
	why := l.Residue.Objection(&u)
	if why == residue.OldProjection { // so that another try gets another backend
		l.Residue.Spoil(why)
	}
	return why.Refusal()
}

// ShowsForeignName reports whether a statement may tell that the backend has had one of those.
func (l *Link) ShowsForeignName(v *plain.Verdict) bool {
	return slices.ContainsFunc(l.ForeignNames, func(name string) bool { return v.Level == plain.Owner || v.MayTell(name) })
}

// NoteCompiled takes the verdict on a statement that is about to run, or has.
func (l *Link) NoteCompiled(v *plain.Verdict) {
	u := l.UseOf(v)
	l.Residue.NoteCode(&u, l.Work.Reach.Kinds.Has(plain.KeepsStyle))
}

// LoadLibraries is for an idle backend. Validating a function in C loads its file, and unlike LOAD needs no superuser.
// A loss shows at the next exchange.
func (l *Link) LoadLibraries() {
	for library, oid := range l.Residue.Unloaded(l.holder.History, l.holder.Env.Settings) {
		function := strconv.FormatUint(uint64(oid), 10)
		if library == "plpgsql" {
			function = "plpgsql_call_handler"
		}
		if _, err := l.AskShielded("SELECT fmgr_c_validator($1::regproc::oid)", function); err == nil {
			l.Residue.NoteLoaded(library, oid)
		} else if sqlerr.IsRefusal(err) {
			l.holder.History.ForgetLibrary(library)
		}
	}
}

// WithdrawFor closes the statements that are not the client's, if a statement needs that.
func (l *Link) WithdrawFor(text *classify.Summary, u *residue.Use) {
	if u.Withdraws() || text.Has(classify.DeallocateAll, classify.DiscardAll) {
		l.Withdraw()
	}
}

// ToShare describes a statement for the sharer.
func (l *Link) ToShare(text *classify.Summary, u *residue.Use) share.Statement {
	path, set := l.holder.Env.Settings.Get(settings.SearchPath)
	if !set || path == settings.Unset || len(l.Work.Reach.Defaults) > 0 {
		path = strings.TrimSuffix(l.Defaults.Path+","+path, ",")
	}
	ordinary := *l.holder.Holds == 0 && !l.holder.Statements.HadTemporary && !l.Work.Statements.Adjusted && l.holder.Env.ASCIISafe && l.MayCheck()
	return share.Statement{Use: u, Text: text, Dialect: l.holder.Env.Dialect, Path: path, Ordinary: ordinary}
}

// NoteAdjusts records what a statement that has been accounted for may do to settings.
func (l *Link) NoteAdjusts(summary *classify.Summary, v *plain.Verdict) {
	l.Work.Flight.Resets = l.Work.Flight.Resets || len(v.Defaults) > 0 || environ.SetsName(&v.State)
	if r := &l.Work.Reach; len(r.Schemas)+len(r.Defaults) > 0 && summary.Has(classify.Commit, classify.Rollback, classify.RollbackTo) {
		l.Work.Unwound = true
	}
	l.Statements.Note(summary, v)
}

// ChangedRoles says which of the client's roles may differ from its login's.
func (l *Link) ChangedRoles() sequences.Roles {
	mayHave := func(name string) bool {
		return l.holder.Env.Knows(name) || slices.Contains(l.Work.Reach.Settings, name)
	}
	return sequences.Roles{Role: mayHave(settings.Role), User: mayHave(settings.SessionAuthorization)}
}

// NeedsTempBuffers reports whether the client has another temp_buffers than its backend, or may be about to.
func (l *Link) NeedsTempBuffers(first *prepared.Statement) bool {
	const name, searched = "temp_buffers", 4096
	want, _ := l.holder.Env.Settings.Get(name)
	have, _ := l.Conn.Settings().Get(name)
	return want != have || first != nil && bytes.Contains(bytes.ToLower(first.SQL[:min(len(first.SQL), searched)]), []byte(name))
}
