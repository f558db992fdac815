// Package classify tells from SQL text alone what a statement may leave behind in a server session.
//
// It errs on the side of "may": a false alarm costs a read of the session's state, while a miss loses that state
// for its owner. What depends on the database, such as the body of a function or a table's triggers, is left as a
// reference for package hint to resolve.
package classify

import (
	"slices"

	"pgcarpool/internal/upstream/backend"
)

// Summary describes the text of one Query or Parse message.
type Summary struct {
	Footprint
	Count         int            // statements, not counting empty ones
	Commands      []Command      // those statements whose Verb is not Other, less repeats that change nothing
	Defines       *Footprint     // of the functions, defaults and the like that it defines; nil if there are none
	SettingParams []SettingParam // settings whose names arrive with Bind
	Shows         []string       // the custom settings that it reads
	SequenceCalls []SequenceCall
	Plannable     bool // the first statement is a query or DML, whose result type the server holds fixed
	Analysed      bool // it is one of those, or another whose types the server may fix at its Parse
	Opens         bool // it may leave a transaction open that it has begun
	Strings       bool // it has string literals, whose meaning can depend on settings
	Params        bool // it has a parameter such as $1
	Runs          bool // it has a query, a write, a call or a block of its own
	Early         bool // it has a statement that belongs ahead of its transaction's snapshot
	ShowsPID      bool // it selects pg_backend_pid()
	Overflows     bool // it has more commands than can be followed
	Signal        Signal

	verbs              uint64 // a bit for each Verb that it has
	word, name, schema Name   // room to fold the current word, a name ahead of it, and their qualifier
	target             []byte // the Key of the relation last written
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
	return slices.ContainsFunc(verbs, func(v Verb) bool { return s.verbs&(1<<v) != 0 })
}

// Recovers reports whether the first statement is one that a failed transaction accepts.
func (s *Summary) Recovers() bool {
	return len(s.Commands) > 0 && s.Commands[0].Index == 0 && slices.Contains([]Verb{Commit, Rollback, RollbackTo}, s.Commands[0].Verb)
}

// Command is a statement that the session follows or answers itself.
type Command struct {
	Verb       Verb
	Bare       bool // a Commit or Rollback with nothing behind it
	Prepares   bool // a Commit that is PREPARE TRANSACTION
	Local      bool // a ResetName until the transaction ends
	Index      int  // among the text's statements
	Name       Name // of the statement, channel or savepoint
	Start, End int  // Start only for Prepare: the text after AS
	Head       int  // where the whole statement starts
}

// Verb is the kind of a Command.
type Verb uint8

// The verbs.
const (
	Other     Verb = iota
	Insert         // an INSERT, perhaps inside or behind a WITH
	Ping           // exactly SELECT 1
	UnlockAll      // exactly SELECT pg_advisory_unlock_all()
	Begin          // a BEGIN that cannot fail
	Start          // the same, spelled START TRANSACTION
	Commit         // or PREPARE TRANSACTION
	Rollback
	RollbackTo
	CloseAll
	ResetName // RESET of application_name, or SET to its default
	ResetAll
	DefaultMode // exactly SET .. TO DEFAULT of a default mode for transactions, as psycopg2 sends when it leaves autocommit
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
	CreateSchema
)

// SettingParam is a call of set_config with a parameter for the name or the value. Indexes start at 0, and are -1
// for what is no parameter.
type SettingParam struct {
	Name, Value int
	Setting     string // without a Name
	Local       bool
}

// AddParams adds to a State the settings that a statement's parameters name.
func (s *Summary) AddParams(to *State, params [][]byte) {
	for _, p := range s.SettingParams {
		name := p.Setting
		if p.Name >= len(params) || p.Value >= len(params) {
			continue
		} else if p.Name >= 0 {
			name = backend.FoldName(string(params[p.Name]))
		}
		if to.AddSetting(name, p.Local); p.Value >= 0 {
			to.addValue(name, params[p.Value])
		} else if movesPath(name) {
			to.Effects |= AnyPath
		}
	}
}

// Signal describes a text that is exactly a SELECT of pg_cancel_backend or pg_terminate_backend, given a constant or $1.
type Signal struct {
	Function string // empty for any other text
	PID      uint32 // zero for $1
}

// SequenceCall is the place of a call to lastval or currval, where an expression may stand instead.
type SequenceCall struct {
	Start, End       int
	ArgStart, ArgEnd int  // equal for lastval
	Index, Head      int  // of its statement, as in a Command
	NoSubquery       bool // the statement allows none here
	Qualified        bool // by pg_catalog
	InBlock          bool // it is in PL/pgSQL
	InCursor         bool // it is made when a row is fetched
}
