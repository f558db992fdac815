// Package classify tells from SQL text alone what a statement may leave behind in a server session.
//
// It errs on the side of "may": a false alarm costs a probe, while a miss could leak state to another
// client. What depends on the database, such as the body of a function or a table's triggers, is left as
// a Ref for package reach to resolve.
package classify

import (
	"bytes"
	"iter"
	"slices"
)

// Effects is a set of things that a statement may do.
type Effects uint32

// The effects.
const (
	AnySetting     Effects = 1 << iota // changes settings beyond those it names
	Resets                             // returns settings to their defaults
	Holds                              // is meant to create state that cannot leave its backend
	MayHold                            // could create such state
	Releases                           // could end such state
	Opaque                             // leaves state that no probe can find
	Listens                            // changes the channels that the backend listens on
	Notifies                           // sends a notification
	Draws                              // draws from sequences that it does not name
	ChangesSchema                      // is DDL
	ListsChannels                      // reads the session's channels
	ListsPrepared                      // reads the session's prepared statements
	Deallocates                        // may deallocate statements where the session cannot follow
	Adjusts                            // changes one of ParsingSettings, if only for the transaction
	ReadsSequences                     // calls lastval or currval
	Unread                             // reaches a definition that a table's lock has kept from being read
	ResetsLocally                      // returns settings to their defaults until the transaction ends
)

// Unknown is what SQL that cannot be read may do, short of Opaque.
const Unknown = AnySetting | MayHold | Releases | Listens | Notifies | Draws

// Lasting is the effects that can leave something for the backend's next user to find, sequences aside.
const Lasting = AnySetting | Resets | Holds | MayHold | Opaque | Listens | Deallocates | Unread

// Has reports whether any of the given effects is in e.
func (e Effects) Has(some Effects) bool { return e&some != 0 }

// Footprint is what one or more statements may leave behind.
type Footprint struct {
	Effects  Effects
	Settings []string // set for the session, by name
	Locals   []string // custom settings set for the transaction; these read as '' afterwards, not as NULL
	Defaults []Default
	Refs     []Ref
	Runs     bool // it has a query, a write or a call of its own
	Queries  bool // it may read relations, as plain DDL does not
	Nameless bool // there were too many names to keep

	names []byte // those behind Refs, each ended by a zero
}

// Default is a setting that is returned to its default.
type Default struct {
	Name  string // empty for all that RESET ALL covers
	Local bool
}

// Covers reports whether d resets the setting of this lower-case name.
func (d Default) Covers(name string) bool {
	return d.Name == name || d.Name == "" && name != "role" && name != "session_authorization"
}

// Limits on a Footprint's lists. Past them it falls back on broader effects.
const (
	maxSettings  = 1024
	maxRefs      = 1 << 14
	maxNameBytes = 64 << 10
)

// Reset empties f and keeps its memory.
func (f *Footprint) Reset() {
	*f = Footprint{Settings: f.Settings[:0], Locals: f.Locals[:0], Defaults: f.Defaults[:0], Refs: f.Refs[:0], names: f.names[:0]}
}

// Add widens f to cover other.
func (f *Footprint) Add(other *Footprint) {
	f.Effects |= other.Effects
	for _, name := range other.Settings {
		f.AddSetting(name, false)
	}
	for _, name := range other.Locals {
		f.AddSetting(name, true)
	}
	for _, d := range other.Defaults {
		f.addDefault(d)
	}
	for _, ref := range other.Refs {
		f.addRef(ref)
	}
	f.Runs, f.Queries, f.Nameless = f.Runs || other.Runs, f.Queries || other.Queries, f.Nameless || other.Nameless
	f.names = append(f.names, other.names...)
	f.boundNames()
}

// Mention adds the custom settings of other to f's Locals, so that the session looks for them.
func (f *Footprint) Mention(other *Footprint) {
	for _, name := range slices.Concat(other.Settings, other.Locals) {
		if IsCustom(name) {
			f.AddSetting(name, true)
		}
	}
}

// Names yields the names behind f's Refs, unless it is Nameless. They may repeat.
func (f *Footprint) Names() iter.Seq[[]byte] {
	return bytes.FieldsFuncSeq(f.names, func(r rune) bool { return r == 0 })
}

// refer records a use of a name, and returns its Ref.
func (f *Footprint) refer(kind RefKind, name []byte) Ref {
	ref := NewRef(kind, name)
	f.addRef(ref)
	f.names = append(append(f.names, name[:min(len(name), len(Name{})-1)]...), 0)
	f.boundNames()
	return ref
}

func (f *Footprint) boundNames() {
	if len(f.names) <= maxNameBytes {
		return
	}
	distinct := slices.CompactFunc(slices.SortedFunc(f.Names(), bytes.Compare), bytes.Equal)
	if f.names = append(bytes.Join(distinct, []byte{0}), 0); len(f.names) > maxNameBytes/2 {
		f.names, f.Nameless = f.names[:0], true
	}
}

// Acts reports whether the statements call or write anything.
func (f *Footprint) Acts() bool {
	return slices.ContainsFunc(f.Refs, func(r Ref) bool { return r.Kind() != Use })
}

// MayRun reports whether the statements can make the server evaluate a stored expression.
func (f *Footprint) MayRun() bool { return f.Runs || f.Queries || f.Acts() }

// Fills reports whether the statements insert, or draw from a sequence by themselves.
func (f *Footprint) Fills() bool {
	return f.Effects.Has(Draws) || slices.ContainsFunc(f.Refs, func(r Ref) bool { return r.Kind() == Fill })
}

// AddSetting records a change to the setting of this lower-case name.
func (f *Footprint) AddSetting(name string, local bool) {
	list := &f.Settings
	if AffectsParsing(name) {
		f.Effects |= Adjusts
	}
	switch {
	case name == "seed":
		f.Effects |= Opaque
		return
	case local && !IsCustom(name), PerTransaction(name):
		return
	case local:
		list = &f.Locals
	}
	if len(*list) == maxSettings {
		f.Effects |= Opaque
	} else if !slices.Contains(*list, name) {
		*list = append(*list, name)
	}
}

// resets records that a setting returns to its default. Its name is as RESET spells it, or empty if it is not known.
func (f *Footprint) resets(name string, local bool) {
	names := []string{name}
	switch name {
	case "time":
		names = []string{"timezone"}
	case "names":
		names = []string{"client_encoding"}
	case "session", "session_authorization":
		names = []string{"session_authorization", "role"}
	case "":
		names = []string{"", "session_authorization", "role"}
	}
	for _, name := range names {
		f.addDefault(Default{name, local})
	}
}

func (f *Footprint) addDefault(d Default) {
	if d.Local {
		f.Effects |= ResetsLocally
	} else {
		f.Effects |= Resets | AnySetting
	}
	if len(f.Defaults) >= maxSettings {
		d.Name = ""
	}
	if !slices.Contains(f.Defaults, d) {
		f.Defaults = append(f.Defaults, d)
	}
}

func (f *Footprint) addRef(ref Ref) {
	if len(f.Refs) == maxRefs {
		slices.Sort(f.Refs)
		f.Refs = slices.Compact(f.Refs)
		if len(f.Refs) > maxRefs/2 {
			f.Effects |= Unknown
			f.Refs = slices.DeleteFunc(f.Refs, func(r Ref) bool { return r.Kind() != Call })
			f.Refs = f.Refs[:min(len(f.Refs), maxRefs/2)]
		}
	}
	f.Refs = append(f.Refs, ref)
}

// Summary describes the text of one Query or Parse message.
type Summary struct {
	Footprint
	Count         int            // statements, not counting empty ones
	Commands      []Command      // those statements whose Verb is not Other
	Sources       []Ref          // the names that it selects from
	SettingParams []SettingParam // settings whose names arrive with Bind
	SequenceCalls []SequenceCall
	Plannable     bool // the first statement is a query or DML, whose result type the server holds fixed
	Opens         bool // it may leave a transaction open that it has begun
	Strings       bool // it has string literals, whose meaning can depend on settings
	Clock         bool // a literal such as 'now' takes its value when the text is parsed

	word, name Name // room to fold the current word, and a name ahead of it
}

// Only returns the verb of a text that has exactly one statement, or else Other.
func (s *Summary) Only() Verb {
	if s.Count == 1 && len(s.Commands) == 1 {
		return s.Commands[0].Verb
	}
	return Other
}

// Has reports whether any statement has one of the verbs.
func (s *Summary) Has(verbs ...Verb) bool {
	for i := range s.Commands {
		if slices.Contains(verbs, s.Commands[i].Verb) {
			return true
		}
	}
	return false
}

// Recovers reports whether the first statement is one that a failed transaction accepts.
func (s *Summary) Recovers() bool {
	return len(s.Commands) > 0 && s.Commands[0].Index == 0 && slices.Contains([]Verb{Commit, Rollback, RollbackTo}, s.Commands[0].Verb)
}

// Command is a statement that the session follows or answers itself.
type Command struct {
	Verb       Verb
	Index      int  // among the text's statements
	Name       Name // of the statement, channel or savepoint
	Start, End int  // Start only for Prepare: the text after AS
	Head       int  // for Prepare, where the whole statement starts
}

// Verb is the kind of a Command.
type Verb uint8

// The verbs.
const (
	Other     Verb = iota
	Insert         // any INSERT
	Ping           // exactly SELECT 1
	LastVal        // exactly SELECT lastval()
	UnlockAll      // exactly SELECT pg_advisory_unlock_all()
	Begin          // exactly BEGIN or START TRANSACTION
	Commit         // or PREPARE TRANSACTION
	Rollback
	Savepoint
	RollbackTo
	Release
	CloseAll
	Reset // RESET of one setting, or SET to its default
	ResetAll
	DiscardAll
	DiscardSequences
	Prepare
	Execute
	Deallocate
	DeallocateAll
	Listen
	Unlisten
	UnlistenAll
	Copy
)

// SettingParam is a call of set_config whose first argument is a parameter.
type SettingParam struct {
	Index int // from 0
	Local bool
}

// SequenceCall is the place of a call to lastval or currval, where an expression may stand instead.
type SequenceCall struct {
	Start, End       int
	ArgStart, ArgEnd int  // equal for lastval
	NoSubquery       bool // the statement allows none here
	AsTable          bool // it stands in a FROM clause
	Aliased          bool // and has a name there
	AfterEnd         bool // a transaction ends earlier in the text
}
