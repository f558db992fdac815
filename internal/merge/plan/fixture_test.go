package plan

import (
	"math"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// These tests cover the planner's decisions. Whether its SQL behaves as it should is for test/merging.

const (
	integer = pgtype.Int4OID
	bigint  = pgtype.Int8OID
	text    = pgtype.TextOID

	nowOID, sleepOID, transactionOID, settingOID = 1299, 2626, 2943, 2077
)

// events returns the facts for
//
//	events (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, flow text NOT NULL, seq int CHECK (seq >= 0),
//	        note text, at timestamptz DEFAULT now(), UNIQUE (flow, seq))
func events() *catalog.Table {
	column := func(number int, name string, oid uint32, typeSQL string) catalog.Column {
		return catalog.Column{Name: name, Number: number, Type: oid, Modifier: -1, TypeSQL: typeSQL, Insertable: true}
	}
	t := &catalog.Table{
		OID: 100, Schema: "public", Name: "events", Readable: true,
		Columns: []catalog.Column{
			column(1, "id", bigint, "bigint"), column(2, "flow", text, "text"), column(3, "seq", integer, "integer"),
			column(4, "note", text, "text"), column(5, "at", pgtype.TimestamptzOID, "timestamptz"),
		},
		Expressions: []catalog.Expression{{Place: "the default of column at", Column: 5, Text: "now()", Calls: []uint32{nowOID}}},
		Checks:      []string{"(seq >= 0)"},
		Keys:        []catalog.Key{{Columns: []string{"id"}, Plain: true, Exact: true}, {Constraint: "natural", Columns: []string{"flow", "seq"}, Plain: true, Exact: true}},
	}
	t.Columns[0].Identity = catalog.IdentityAlways
	t.Columns[0].Sequences = []catalog.Sequence{{OID: 101, Drawable: true, Readable: true, Cache: 1, Min: 1, Max: math.MaxInt64, Increment: 1}}
	t.Columns[1].NotNull = true
	return t
}

func builtIns() *catalog.Names {
	names := &catalog.Names{Types: map[uint32]*catalog.Type{}, TypeNames: map[string]uint32{"text": text, "int4": integer, "timestamptz": timestamptzOID}}
	for _, t := range []catalog.Type{
		{OID: integer, SQL: "int4", Length: 4, Array: pgtype.Int4ArrayOID},
		{OID: bigint, SQL: "int8", Length: 8, Array: pgtype.Int8ArrayOID},
		{OID: text, SQL: "text", Length: -1, Array: pgtype.TextArrayOID},
		{OID: pgtype.TimestamptzOID, SQL: "timestamptz", Length: 8, Array: pgtype.TimestamptzArrayOID, Category: catalog.CategoryDateTime},
	} {
		t.Usable, t.Receives = true, true
		names.Types[t.OID] = &t
	}
	for _, f := range [][3]string{
		{"1299", "now", "s"}, {"2626", "pg_sleep", "v"}, {"2943", "txid_current", "s"}, {"2077", "current_setting", "s"},
		{"now", "now", "s"}, {"lower", "lower", "i"}, {"pg_sleep", "pg_sleep", "v"}, {"nextval", "nextval", "v"}, {"to_char", "to_char", "s"},
	} {
		names.Functions = append(names.Functions, catalog.Function{Asked: f[0], Name: f[1], Volatility: f[2], Scalar: true, BuiltIn: true, Native: true})
	}
	return names
}

// insert is a statement on events, with what sets it apart from the plain one.
type insert struct {
	row    string   // by default "(flow, seq) VALUES ($1, $2)"
	tail   string   // what follows the row
	params []uint32 // by default text and int4
	alter  func(*catalog.Table)
	names  func(*catalog.Names)
	shares bool
	bounds string
}

func (in insert) build(t *testing.T) (*Plan, *Binding, error) {
	t.Helper()
	if in.row == "" {
		in.row = "(flow, seq) VALUES ($1, $2)"
	}
	if in.params == nil {
		in.params = []uint32{text, integer}
	}
	table := events()
	if in.alter != nil {
		in.alter(table)
	}
	var lifted sqltext.Lifted
	if err := lifted.Lift([]byte("INSERT INTO events "+in.row+" "+in.tail), sqltext.Dialect{StandardStrings: true, UTF8: true}, false); err != nil {
		t.Fatal(err)
	}
	parsed, err := sqltext.ParseInsert(lifted.Text)
	if err != nil {
		t.Fatal(err)
	}
	names := builtIns()
	names.Sequences = map[string]catalog.Sequence{"s": events().Columns[0].Sequences[0]}
	if in.names != nil {
		in.names(names)
	}
	return Build(Input{
		Insert: parsed, Params: slices.Clone(in.params), ClientParams: lifted.Params, Fields: slices.Repeat([]wire.Field{{Size: 8}}, len(parsed.Returning)),
		UTF8: true, ISODates: true, Shares: in.shares, Bounds: in.bounds, Table: table, Names: names,
	})
}

func (in insert) plan(t *testing.T) *Plan {
	t.Helper()
	p, _, err := in.build(t)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// Changes to events.

func unreadable(t *catalog.Table)  { t.Readable = false }
func partitioned(t *catalog.Table) { t.Partitioned, t.Members = true, make([]uint32, 100) }
func coarse(t *catalog.Table)      { t.Columns[4].Modifier = 3 }
func undrawable(t *catalog.Table)  { t.Columns[0].Sequences[0].Drawable = false }
func keyedByTime(t *catalog.Table) { t.Keys[1].Columns = []string{"flow", "at"} }

func withCheck(e catalog.Expression) func(*catalog.Table) {
	e.Place = "constraint c"
	return func(t *catalog.Table) { t.Expressions = append(t.Expressions, e) }
}

// withRule gives the type of column seq a domain's check.
func withRule(e catalog.Expression) func(*catalog.Names) {
	e.Place = "constraint c of domain d"
	return func(n *catalog.Names) { n.Types[integer].Rules = []catalog.Expression{e} }
}

func withParent(self, readable bool) func(*catalog.Table) {
	return func(t *catalog.Table) {
		t.ForeignKeys = []catalog.ForeignKey{{
			Name: "parent", Columns: []string{"flow"}, ParentSQL: "ONLY flows", ParentColumns: []string{"note"},
			Self: self, Readable: readable,
		}}
	}
}
