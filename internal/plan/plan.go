// Package plan turns one client's INSERT into the statement that inserts a whole
// batch, or says why no such statement would behave the same. It does no I/O.
//
// The merged statement reads its rows from parallel arrays:
//
//	INSERT INTO t (id, a, b) SELECT u.id, u.b1, u.t2::jsonb
//	FROM (SELECT generate_series($1, $2) AS o, unnest($3) AS b1, unnest($4) AS t2, unnest(<drawn IDs>) AS id) AS u
//	WHERE CASE WHEN <set the tag and the seed to u.o> .. WHEN <guards> THEN true ELSE <note u.o as rejected> END
//	RETURNING <the client's list>, <the tag>
//
// PostgreSQL promises no order for RETURNING, so each returned row carries the
// tag: a setting that holds the ordinal of the row being inserted. That is sound
// because nothing between the filter and the insert buffers rows. Hence the one
// CASE, which the planner cannot turn into a join, and no ORDER BY.
package plan

import (
	"fmt"
	"strings"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/value"
)

// Input is a client's statement, with what the server says about it.
type Input struct {
	Insert *sqltext.Insert
	// Params has the type of every parameter. Those past ClientParams are lifted literals.
	Params       []uint32
	ClientParams int
	UTF8         bool
	Table        *catalog.Table
	Bounds       string         // what catalog.ReadBounds gave, if anything
	Names        *catalog.Names // the answer to Ask
}

// Plan is a merged statement. Statements that differ only in how they spell
// their values get equal plans.
type Plan struct {
	Table *catalog.Table
	Slots []Slot
	// Sequences are those that each row draws from, in the order in which it would alone.
	Sequences []Sequence
	// DropsCache says that a backend must drop the sequence values that it has cached before each flush.
	// Otherwise a client's next row could get an older value from another backend.
	DropsCache bool
	// Interleaves says that a key takes its values from a sequence row by row, so concurrent batches all write to one page.
	Interleaves bool

	// Upsert is set for ON CONFLICT DO UPDATE.
	Upsert bool
	// Keyed says that rows may repeat a key, which one statement must not. Key lists its slots.
	Keyed bool
	Key   []int
	// UniqueKeys lists the slots of each key whose repetition would fail a row, as far as slots decide that.
	UniqueKeys [][]int
	// SkipIsAnswer says that a row that the client's own conflict clause skipped
	// would have been skipped alone too, and needs nothing more.
	SkipIsAnswer bool

	// Guards lists the guards that exist for this plan, Required those that are always on.
	Guards, Required Guards

	Copy *Copy // nil if a COPY cannot stand in

	// The pieces that SQL puts together.
	head       string // up to the end of the select list
	sourceSQL  string // the subquery u
	conflict   string
	returning  []string
	conditions map[Guards]string
}

// Slot is one value of each row.
type Slot struct {
	Type  value.Type
	Array uint32 // the type of arrays of Type
}

// Sequence is a sequence that each row draws from.
type Sequence struct {
	catalog.Sequence
	// Drawn says that the batch's values are drawn first, in one run. Concurrent
	// batches then write to different pages of the key's index.
	Drawn bool
}

// Returned reports whether each row's value comes back in RETURNING.
func (s Sequence) Returned() bool { return s.Readable && !s.Drawn }

// Binding says how one statement's parameters fill a plan's slots.
type Binding struct {
	MaxBytes int      // a larger row runs alone
	Sources  []Source // one for each slot
	// Equal lists pairs of parameters, counted from 0, that must be the same for the row to merge.
	Equal [][2]int
}

// Source is the parameter that fills a slot.
type Source struct {
	Param   int  // counted from 0
	Textual bool // it is a string that is cast to the slot's type, so text in either format
	Codec   value.Codec
}

// Refusal says why a statement does not merge, in words for users.
type Refusal struct {
	Reason string
	Hint   string // what would change it
}

func (r *Refusal) Error() string { return r.Reason }

func refuse(hint, format string, args ...any) error {
	return &Refusal{Reason: fmt.Sprintf(format, args...), Hint: hint}
}

const (
	// A larger row might outlast a flush's statement_timeout.
	maxRowBytes = 2 << 20
	// to_tsvector sends a notice about a longer word, and a batch's notices have no owner.
	maxSearchBytes = 2046
)

func maxBytes(names *catalog.Names) int {
	for _, f := range names.Functions {
		if strings.HasSuffix(f.Name, "to_tsvector") {
			return maxSearchBytes
		}
	}
	return maxRowBytes
}

// builder holds what the steps of Build hand to each other.
type builder struct {
	Input
	plan    Plan
	binding Binding
	row     []*column          // every column of the table, in its order
	columns map[string]*column // the same, by name
	used    map[int]bool       // parameters, counted from 1
}

// Build plans a statement. Its error is a *Refusal or catalog.ErrChanging.
func Build(in Input) (*Plan, *Binding, error) {
	b := &builder{Input: in, columns: map[string]*column{}, used: map[int]bool{}}
	b.plan.Table, b.binding.MaxBytes = in.Table, maxBytes(in.Names)
	steps := []func() error{b.vetFacts, b.vetTable, b.vetStatement, b.buildRow, b.buildConflict, b.buildReturning, b.buildGuards, b.buildCopy}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, nil, err
		}
	}
	if len(b.used) != len(in.Params) {
		return nil, nil, refuse("Remove it.", "a parameter is declared but not used")
	}
	return &b.plan, &b.binding, nil
}
