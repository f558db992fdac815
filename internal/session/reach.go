package session

import (
	"context"
	"strings"
	"time"

	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/hint"
	"pgcarpool/internal/session/prepared"
	"pgcarpool/internal/upstream/backend"
)

// What a client's statements may have left is worked out from their text and the hint. It decides what is read back
// before the scrub, and nothing else.

// resolve returns what a statement reaches, as far as is known. The result and s.values last until the next call.
func (s *session) resolve(st *prepared.Statement, params [][]byte) *hint.Reach {
	summary, r := s.summaryOf(st), &s.reached
	r.Reset()
	s.values.Reset()
	if l := s.link; l != nil { // the path may have changed in this transaction
		r.Schemas, r.Effects = append(r.Schemas, l.reach.Schemas...), l.reach.Effects&classify.AnyPath
	}
	summary.AddParams(&r.State, params)
	s.catalog.Widen(&summary.Footprint, s.path, r)
	if r.Effects.Has(classify.Dynamic) || r.Unread {
		s.values.AddValues(st.SQL, params, s.dialect)
		r.Effects |= s.values.Effects
	}
	return r
}

// reachOf is resolve for a statement that is not about to be admitted.
func (s *session) reachOf(summary *classify.Summary) *hint.Reach {
	r := new(hint.Reach)
	r.Schemas = append(r.Schemas, s.link.reach.Schemas...)
	if s.catalog.Widen(&summary.Footprint, s.path, r); r.Unread {
		r.Effects |= classify.Unknown
	}
	return r
}

// account adds to the lease the statement that has just been resolved.
func (s *session) account(summary *classify.Summary) {
	l := s.link
	l.reach.Add(&s.reached)
	s.noteAssigned(summary, &s.reached.State)
	s.catalog.NoteShown(summary.Shows)
	if s.reached.Unread {
		l.reach.Effects |= classify.Unknown
	}
	if l.reach.Effects.Has(classify.Creates) && (summary.Runs || summary.Has(classify.Copy)) { // the hint may never see the new table
		l.reach.Effects |= classify.Draws
	}
	if s.reached.MayDraw() {
		l.kind += summary.Hash()
	}
	l.footprint.Add(&summary.Footprint)
	l.possible.Add(&s.values)
	if summary.Defines != nil {
		l.possible.Add(summary.Defines)
	}
	l.runs = l.runs || summary.Runs
}

// widen adds to the lease's reach what its statements may or may not have run.
func (s *session) widen() {
	if l, r := s.link, &s.reached; l.runs && !l.possible.Empty() {
		r.Reset()
		r.Schemas = append(r.Schemas, l.reach.Schemas...)
		s.catalog.Widen(&l.possible, s.path, r)
		r.Effects, r.Unread = r.Effects.Possibly(), false
		l.reach.Add(r)
	}
}

// path is a hint.Path. It has what a RESET would bring back, and each role, which "$user" may come to stand for.
func (s *session) path() []string {
	state := classify.State{Schemas: []string{s.client.Login.User}}
	for _, settings := range []backend.Settings{s.settings, s.given} {
		for name, value := range settings.All() {
			state.AddPathOf(name, backend.RoleName(value))
		}
	}
	if l := s.link; l != nil {
		state.AddPathOf(searchPath, l.defaultPath)
		state.AddPathOf(roleSetting, l.defaultRole)
	}
	return state.Schemas
}

// lookUp reads what a request's first statement names and the node does not know, while the backend is idle.
// Then all is known that must be done before the statement runs. It fails only if the backend is lost.
func (s *session) lookUp(n need) error {
	if n.first == nil {
		return nil
	}
	summary, r, since := s.summaryOf(n.first), s.resolve(n.first, n.params), s.catalog.LastChange()
	if r.Complete(since) {
		return nil
	}
	if s.refresh(s.askCatalog, &summary.Footprint, r.Schemas, since); s.link.broken != nil {
		return errBackendLost
	}
	return nil
}

// asideTimeout bounds a look-up on another backend, since a transaction may hold the client's and its locks meanwhile.
const asideTimeout = 2 * time.Second

// aside returns a hint.Ask for when the client's own backend is in a transaction, or lost.
func (s *session) aside() hint.Ask { return s.asideFor(asideTimeout) }

func (s *session) asideFor(patience time.Duration) hint.Ask {
	deadline := time.Now().Add(patience)
	return func(sql string, args ...string) ([][]string, error) {
		ctx, cancel := context.WithDeadline(s.waitContext(), deadline)
		defer cancel()
		sql = strings.Replace(sql, "$1", sqltext.QuoteLiteral(args[0]), 1)
		return s.m.pool.ScriptAs(ctx, s.client.Login, strings.Join(append(hint.Shield(), sql), ";"))
	}
}

// forbiddenFor is how long a session does not ask again for a catalog that the server has refused to show it.
const forbiddenFor = time.Minute

// refresh brings the hint up to date for a footprint, and reports whether it could.
func (s *session) refresh(ask hint.Ask, f *classify.Footprint, schemas []string, before hint.Moment) bool {
	if !s.forbidden.IsZero() && time.Since(s.forbidden) < forbiddenFor {
		return false
	}
	s.m.metrics.probes.catalog.Inc()
	path := func() []string { return append(s.path(), schemas...) }
	err := s.catalog.Refresh(ask, f, path, before)
	if isRefusal(err) && asServerError(err).Class() == "42" {
		s.forbidden = time.Now()
		if minute := s.forbidden.Unix() / 60; s.m.warned.Swap(minute) != minute {
			s.m.log.Warn("probing after every query, since the catalog is closed to the role",
				"database", s.client.Login.Database, "user", s.client.Login.User, "cause", err)
		}
	}
	return err == nil
}

// mayKeepTypes reports whether code that the hint could not follow may have left a variable's type in the backend.
func (s *session) mayKeepTypes() bool {
	if s.forbidden.IsZero() {
		if keeps, err := s.catalog.KeepsTypes(s.askCatalog, s.path); err == nil {
			return keeps
		}
	}
	return s.link.broken != nil || hint.HasProcedural(s.askCatalog)
}

// askCatalog is a hint.Ask.
func (s *session) askCatalog(sql string, args ...string) ([][]string, error) {
	l, own := s.link, op{hidden: true, asked: true}
	for _, statement := range hint.Shield() {
		l.execute(statement, own)
	}
	l.execute(sql, own, args...)
	l.sync(own)
	return s.takeAnswer()
}

// review brings the lease's reach up to date once its transaction has ended. What the old hint said still counts.
func (s *session) review(before hint.Moment) {
	l := s.link
	s.widen()
	changes := l.reach.Effects.Has(classify.ChangesSchema)
	if changes {
		s.schemaChanged()
	}
	if l.broken != nil { // no test will show whether the hint was up to date
		before = hint.Now()
	}
	if before = max(before, s.catalog.LastChange()); l.reach.Complete(before) {
		return
	}
	var all classify.Footprint
	if all.Add(&l.footprint); l.runs {
		all.Add(&l.possible)
	}
	known := s.refresh(s.askCatalog, &all, l.reach.Schemas, before) ||
		l.broken != nil && s.refresh(s.aside(), &all, l.reach.Schemas, before)
	l.reach.Rewind()
	s.catalog.Widen(&l.footprint, s.path, &l.reach)
	if s.widen(); !known || !l.reach.Complete(0) {
		l.reach.Effects |= classify.Unknown
	}
	if !changes && l.reach.Effects.Has(classify.ChangesSchema) {
		s.schemaChanged()
	}
}

// hintHeld reports whether the saving of a lost backend's state has rested on present definitions.
func (s *session) hintHeld() bool {
	r := &s.link.reach
	version, effects := r.Version(hint.All), r.Effects
	s.review(0)
	return r.Version(hint.All) == version && r.Effects == effects
}

func (s *session) schemaChanged() {
	s.m.engine.SchemaChanged()
	s.catalog.Changed()
}
