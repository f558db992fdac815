package residue

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// Code is what a backend has compiled, which no reset undoes: PL/pgSQL functions with the types of their variables, and the bodies
// that it has put into a domain's check or an index's expression. Its zero value has nothing.
type Code struct {
	any       bool
	settings  [2]string // of PL/pgSQL, when it compiled the first
	users     users     // for whom
	unsettled bool      // its client has changed those since
	functions map[plain.FunctionName]bool
	flushed   bool // so it may have compiled any other too

	definitions []*plain.Verdict // which must not have changed
	profile     Profile          // under which it has read the bodies for which that matters
	styled      users            // for whom it has
	declared    map[string]users // the names of variables' types
	made        map[string]bool  // the names of the temporary objects that it has had
	rights      rights
	projections projections
}

// users is the one client for which a backend has done something, or else nobody or several.
type users uint64

const nobody, several users = 0, 1 // no client has these IDs

func (u users) with(c *Client) users {
	if u.others(c) {
		return several
	}
	return users(c.ID)
}

// others reports whether there is any but c. What a client has caused alone, a connection of its own would keep too.
func (u users) others(c *Client) bool { return u != nobody && u != users(c.ID) }

const (
	maxDefinitions = 256
	maxNames       = 4096
	// codeLife bounds how long a client that has run code before meets a type or right that has been changed elsewhere.
	// Its own backend would have kept that for good.
	codeLife = plain.Moment(10 * time.Second)
)

func compileSettings(values settings.Set) [2]string {
	conflict, _ := values.Get("plpgsql.variable_conflict")
	params, _ := values.Get("plpgsql.print_strict_params")
	return [2]string{conflict, params}
}

// Objection is the one rule for compiled code. It returns why the backend may keep something of another client's that the
// server would not compile alike for this statement, or None. The Question, if there is one, must have been answered.
func (b *Backend) Objection(u *Use) Reason { return b.code.objectionTo(u) }

func (c *Code) objectionTo(u *Use) Reason {
	v := u.Statement
	switch {
	case !c.any:
		return None
	case (c.unsettled || v.Kinds.Has(plain.Compiles)) && c.hasCompiledAhead(u):
		return CompileSettings
	case v.Kinds.Has(plain.KeepsStyle) && c.styled.others(u.Client) && (u.Adjusts || u.Adjusted || c.profile != u.Profile):
		return OtherSettings
	case slices.ContainsFunc(v.Declares, func(name string) bool { return c.hides(name, u) }):
		return HiddenType
	case c.projections.areBorrowedBy(u) && (u.Edits || u.CommitsUnasked):
		return OldProjection
	}
	return c.rights.objection(u, v.Rights)
}

// objection is the rule for a request. It also covers what later statements could meet, when only a refusal would be left.
func (c *Code) objection(r *Request) Reason {
	if !c.any {
		return None
	}
	v := r.Statement
	switch {
	case v.Kinds.Has(plain.Compiles), c.settings != compileSettings(r.Settings):
		return CompileSettings
	case c.styled != nobody && c.profile != r.Profile, c.styled.others(r.Client) && r.Adjusts:
		return OtherSettings
	case (v.Unread || v.Kinds.Has(plain.EditsProjected)) && c.projections.users.others(r.Client):
		return OldProjection
	case (r.Begun || r.Opens || v.Unread || SwitchesRole(&v.State)) && c.rights.objection(&r.Use, c.rights.functions) != None:
		return Right
	}
	computed := c.made[plain.Unknown] || slices.Contains(v.Makes, plain.Unknown)
	for name, by := range c.declared {
		if c.hides(name, &r.Use) || computed && by.others(r.Client) {
			return HiddenType
		}
	}
	return c.objectionTo(&r.Use)
}

// hasCompiledAhead reports whether the backend may have compiled a function of the statement's that its client has yet to call.
func (c *Code) hasCompiledAhead(u *Use) bool {
	for name := range u.Statement.Functions() {
		if (c.flushed || c.functions[name]) && !u.Client.functions[name] {
			return true
		}
	}
	return false
}

// hides reports whether the backend has had a temporary object, or gets one by the statement, with the name of a type that
// it has looked up for another client.
func (c *Code) hides(name string, u *Use) bool {
	return c.declared[name].others(u.Client) && (c.made[name] || slices.Contains(u.Statement.Makes, name))
}

// MayBeHidden returns those of a statement's types that an object with a computed name may hide.
func (b *Backend) MayBeHidden(u *Use) (names []string) {
	for _, name := range u.Statement.Declares {
		if b.code.made[plain.Unknown] && b.code.declared[name].others(u.Client) {
			names = append(names, name)
		}
	}
	return names
}

// TemporaryTypesSQL takes an array of such names, and returns those that are hidden.
const TemporaryTypesSQL = `SELECT typname FROM pg_catalog.pg_type
WHERE typname OPERATOR(pg_catalog.=) ANY (%s::pg_catalog.name[]) AND typnamespace OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema()`

// NoteMade takes the names of temporary objects.
func (b *Backend) NoteMade(names []string) {
	for _, name := range names {
		put(&b.code.made, name, true)
	}
}

// NoteFlushedCode says that flushes have run functions. They make no setting of PL/pgSQL, and run nothing else that a backend keeps.
func (b *Backend) NoteFlushedCode() { b.code.any, b.code.flushed, b.code.users = true, true, several }

// HasCode reports whether the backend may have compiled any. If not, no statement meets an Objection.
func (b *Backend) HasCode() bool { return b.code.any }

// Doubts returns the definitions that the server must show unchanged since a moment, before Fit can judge. If it does not, the
// backend is Redefined. Unless the request is sure to reach no new function, no relation may have changed since their verification either.
func (b *Backend) Doubts(r *Request) (definitions []*plain.Verdict, since plain.Moment, mayReachNew bool) {
	if len(b.code.definitions) == 0 {
		return nil, 0, false
	} else if r.Client.callsNew(r.Statement) {
		return b.code.definitions, r.Now, false
	}
	return b.code.definitions, max(r.oldestTrusted(), r.Client.latestNew), r.May.Has(plain.RunsCode) || r.Begun
}

// oldestTrusted returns the moment from which the client may be served by what the server has shown.
func (u *Use) oldestTrusted() plain.Moment {
	return max(u.Client.LoggedIn, u.LastDDL, u.Admitted-codeLife)
}

// NoteCode takes a statement that is about to run, or has. styled says that its transaction has run one with plain.KeepsStyle.
func (b *Backend) NoteCode(u *Use, styled bool) {
	c, v := b.code, u.Statement
	switch {
	case v.Kinds.Has(plain.Compiles):
		b.Spoil(CompileSettings)
	case v.Kinds.Has(plain.KeepsPath), (styled || v.Kinds.Has(plain.KeepsStyle)) && (u.Adjusts || u.Adjusted):
		b.Spoil(OtherSettings)
	case v.Kinds.Has(plain.KeepsTypes) && v.Kinds.Has(plain.Definitions):
		b.Spoil(Redefined)
	}
	if !u.May.Has(plain.RunsCode|plain.Definitions|plain.Compiles|plain.KeepsTypes|plain.Temporary) && len(v.Rights) == 0 {
		return
	}
	c.note(u)
	b.noteProjections(u)
	if kept := v.Kept(); kept != nil && !v.Unread && b.spoiled == None && !slices.Contains(c.definitions, kept) {
		c.definitions = append(c.definitions, kept)
	}
	if len(c.definitions) > maxDefinitions || len(c.declared)+len(c.made)+len(c.rights.known) > maxNames {
		b.Spoil(Full)
	}
}

func (c *Code) note(u *Use) {
	v := u.Statement
	if !c.any {
		c.any, c.settings = true, compileSettings(u.Settings)
	}
	c.users = c.users.with(u.Client)
	if c.unsettled = c.unsettled || v.Kinds.Has(plain.Compiles); !c.unsettled {
		for name := range v.Functions() {
			put(&c.functions, name, true)
		}
	}
	if v.Kinds.Has(plain.KeepsStyle) {
		c.profile, c.styled = u.Profile, c.styled.with(u.Client)
	}
	for _, name := range v.Declares {
		put(&c.declared, name, c.declared[name].with(u.Client))
	}
	for _, name := range v.Makes {
		put(&c.made, name, true)
	}
	c.rights.note(u)
}
