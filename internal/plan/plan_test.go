package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgcarpool/internal/catalog"
)

const upsert = "ON CONFLICT (flow, seq) DO UPDATE SET "

func TestSpellingsShareAPlan(t *testing.T) {
	describe := func(p *Plan) string { return fmt.Sprint(p.SQL(p.Guards), p.Params()) }
	want := describe(insert{}.plan(t))
	for _, in := range []insert{
		{row: "(flow, seq) VALUES ('a', 1)"},
		{row: "(seq, flow) VALUES ($2, $1)"},
		{row: "(flow, seq) VALUES ($1::text, $2)", params: []uint32{text, bigint}},
		{row: "(id, flow, seq, at) VALUES (DEFAULT, $1, $2, DEFAULT)"},
	} {
		if got := describe(in.plan(t)); got != want {
			t.Errorf("%s:\n got %s\nwant %s", in.row, got, want)
		}
	}
}

func TestRefusals(t *testing.T) {
	for reason, in := range map[string]insert{
		"has trigger audit":       {alter: func(t *catalog.Table) { t.Obstacles = []string{"events has trigger audit"} }},
		"at calls function rand":  {alter: func(t *catalog.Table) { t.Expressions[0].Calls = []uint32{randomOID} }},
		"has a subquery":          {alter: func(t *catalog.Table) { t.Expressions[0].Subquery = true }},
		"statement calls":         {tail: "RETURNING random()"},
		"declared but not used":   {params: []uint32{text, integer, integer}},
		"RETURNING has a param":   {tail: "RETURNING $1"},
		"events is not a column":  {tail: "RETURNING events"},
		"OVERRIDING USER VALUE":   {row: "(flow, seq) OVERRIDING USER VALUE VALUES ($1, $2)"},
		"points back":             {alter: withParent(true, false)},
		"the transaction's time":  {tail: "ON CONFLICT (flow, at) DO UPDATE SET seq = EXCLUDED.seq"},
		"computes with a param":   {tail: upsert + "note = lower($1)"},
		"the row's own values":    {tail: upsert + "note = $3", params: []uint32{text, integer, text}},
		"draws a new value":       {tail: upsert + "id = DEFAULT"},
		"a foreign key points":    {tail: upsert + "note = EXCLUDED.flow", alter: func(t *catalog.Table) { t.Columns[3].Referenced = true }},
		"not insert into column ": {row: "(flow, seq, at) VALUES ($1, $2, DEFAULT)", alter: func(t *catalog.Table) { t.Columns[4].Insertable = false }},
	} {
		_, _, err := in.build(t)
		if refusal, ok := errors.AsType[*Refusal](err); !ok || !strings.Contains(refusal.Reason, reason) {
			t.Errorf("got %v, want a refusal with %q", err, reason)
		}
	}
}

func TestFactsFromEitherSideOfDDLGiveNoPlan(t *testing.T) {
	const dropped = 20_000
	for name, in := range map[string]insert{
		"a column's type is gone":    {alter: func(t *catalog.Table) { t.Columns[3].Type = dropped }},
		"a parameter's type is gone": {params: []uint32{dropped, integer}},
		"a value for a new column":   {row: "VALUES (DEFAULT, $1, $2, DEFAULT, DEFAULT, DEFAULT)"},
		"a new column by name":       {row: "(flow, seq, added) VALUES ($1, $2, DEFAULT)"},
	} {
		if _, _, err := in.build(t); !errors.Is(err, catalog.ErrChanging) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestGuardsOnOffer(t *testing.T) {
	const always, duplicates, parents = GuardValues | GuardChecks, GuardKeys | GuardUnique, GuardParents | GuardLockedParents
	natural := [][]int{{0, 1}}
	for name, test := range map[string]struct {
		insert
		guards, required Guards
		keys             [][]int
	}{
		"plain":                {insert{}, always | duplicates, 0, natural},
		"unreadable":           {insert{alter: unreadable}, always | GuardUnique, 0, natural},
		"partitioned":          {insert{alter: partitioned}, always | GuardUnique, 0, natural},
		"a key with now()":     {insert{alter: keyedByTime}, always | duplicates, 0, nil},
		"a partial index":      {insert{alter: func(t *catalog.Table) { t.Keys[1].Plain = false }}, always | GuardUnique, 0, nil},
		"a conflict clause":    {insert{tail: "ON CONFLICT DO NOTHING"}, always, 0, nil},
		"a parent":             {insert{alter: withParent(false, true)}, always | duplicates | parents, 0, natural},
		"an unreadable parent": {insert{alter: withParent(false, false)}, always | duplicates, 0, natural},
		"its own parent":       {insert{alter: withParent(true, true)}, always | duplicates | parents, GuardParents, natural},
	} {
		p := test.plan(t)
		if p.Guards != test.guards || p.Required != test.required || !slices.EqualFunc(p.UniqueKeys, test.keys, slices.Equal) {
			t.Errorf("%s: guards %b, required %b, keys %v", name, p.Guards, p.Required, p.UniqueKeys)
		}
	}
}

func TestOnlyTheStrongerOfTwoGuardsIsWritten(t *testing.T) {
	p := insert{alter: withParent(false, true)}.plan(t)
	for _, test := range [][2]Guards{{InProxy, 0}, {GuardKeys | GuardUnique, GuardUnique}, {GuardParents | GuardLockedParents, GuardLockedParents}} {
		if p.SQL(test[0]) != p.SQL(test[1]) || test[1] != 0 && p.SQL(test[1]) == p.SQL(0) {
			t.Errorf("guards %b give\n%s", test[0], p.SQL(test[0]))
		}
	}
}

func TestRowsAreTaggedUnlessAllAreStoredAndNoneReturned(t *testing.T) {
	for _, test := range []struct {
		tail   string
		guards Guards
		want   bool
	}{{"", 0, false}, {"", InProxy, false}, {"", GuardChecks, true}, {"RETURNING id", 0, true}, {"ON CONFLICT DO NOTHING", 0, true}} {
		p := insert{tail: test.tail}.plan(t)
		if p.Tagged(test.guards) != test.want || strings.Contains(p.SQL(test.guards), "RETURNING") != test.want {
			t.Errorf("%q with guards %b: tagged is not %t", test.tail, test.guards, test.want)
		}
	}
}

func TestConflictClauses(t *testing.T) {
	for name, test := range map[string]struct {
		insert
		keyed, skipIsAnswer bool
	}{
		"nothing":                    {insert{tail: "ON CONFLICT DO NOTHING"}, false, true},
		"nothing, on a shared now()": {insert{tail: "ON CONFLICT DO NOTHING", alter: keyedByTime}, false, false},
		"nothing, with a lost draw":  {insert{tail: "ON CONFLICT DO NOTHING", alter: undrawable}, false, false},
		"columns in another order":   {insert{tail: "ON CONFLICT (seq, flow) DO UPDATE SET note = EXCLUDED.flow"}, true, true},
		"a constraint":               {insert{tail: `ON CONFLICT ON CONSTRAINT "natural" DO UPDATE SET note = EXCLUDED.flow`}, true, true},
		"a key that every row draws": {insert{tail: "ON CONFLICT (id) DO UPDATE SET note = EXCLUDED.flow"}, false, true},
	} {
		p := test.plan(t)
		if p.Keyed != test.keyed || p.Keyed && !slices.Equal(p.Key, []int{0, 1}) || p.SkipIsAnswer != test.skipIsAnswer {
			t.Errorf("%s: keyed %t by %v, a skip is an answer %t", name, p.Keyed, p.Key, p.SkipIsAnswer)
		}
	}
}

func TestAValueBoundTwiceIsReadFromExcluded(t *testing.T) {
	p, binding, err := insert{
		row: "(flow, seq, note) VALUES ($1, $2, $3)", tail: upsert + "note = $4", params: []uint32{text, integer, text, text},
	}.build(t)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(binding.Equal, [][2]int{{2, 3}}) || !strings.Contains(p.SQL(0), `SET "note" = EXCLUDED."note"`) {
		t.Errorf("equal parameters %v in\n%s", binding.Equal, p.SQL(0))
	}
}

func TestCopyStandsInOnlyWhereNothingIsComputed(t *testing.T) {
	for name, test := range map[string]struct {
		insert
		want bool
	}{
		"plain":                   {insert{}, true},
		"the drawn ID":            {insert{tail: "RETURNING events.id AS n"}, true},
		"an expression of the ID": {insert{tail: "RETURNING id + 1"}, false},
		"another column":          {insert{tail: "RETURNING at"}, false},
		"an ID it may not read":   {insert{tail: "RETURNING id", alter: unreadable}, false},
		"an ID not drawn first":   {insert{alter: undrawable}, false},
		"a computed value":        {insert{row: "(flow, seq) VALUES (lower($1), $2)"}, false},
		"a conflict clause":       {insert{tail: "ON CONFLICT DO NOTHING"}, false},
		"row security":            {insert{alter: func(t *catalog.Table) { t.RowSecurity = true }}, false},
		"its own parent":          {insert{alter: withParent(true, true)}, false},
	} {
		if c := test.plan(t).Copy; (c != nil) != test.want || c != nil && !slices.Equal(c.Slots, []int{DrawnSlot, 0, 1}) {
			t.Errorf("%s: %+v", name, c)
		}
	}
}

func TestPreludeReadsOnlyWhatItsGuardsNeed(t *testing.T) {
	p := insert{row: "(flow, seq, note) VALUES ($1, $2, $3)", params: []uint32{text, integer, text}}.plan(t)
	for guards, want := range map[Guards][]bool{0: {false, false, false}, GuardChecks: {false, true, false}, GuardKeys: {true, true, false}} {
		if sql, reads := p.Prelude(guards); sql == "" || !slices.Equal(reads, want) {
			t.Errorf("guards %b: %s reads %v", guards, sql, reads)
		}
	}
	given := insert{row: "(id, flow) OVERRIDING SYSTEM VALUE VALUES ($2, $1)"}.plan(t)
	if sql, _ := given.Prelude(0); sql != "" {
		t.Errorf("with nothing to draw or test: %s", sql)
	}
}

func TestBatchesInterleaveOnlyInAKeyThatIsNotDrawnFirst(t *testing.T) {
	unindexed := func(t *catalog.Table) { undrawable(t); t.Keys = t.Keys[1:] }
	if (insert{}).plan(t).Interleaves || (insert{alter: unindexed}).plan(t).Interleaves || !(insert{alter: undrawable}).plan(t).Interleaves {
		t.Error("Interleaves is wrong")
	}
}

func TestOnlyALargeCachedSequenceIsDropped(t *testing.T) {
	for _, test := range []struct {
		cache  int64
		values float64
		want   bool
	}{{1, 1 << 63, false}, {20, 1 << 63, true}, {20, 1 << 31, false}} {
		p := insert{alter: func(t *catalog.Table) { s := &t.Columns[0].Sequences[0]; s.Cache, s.Values = test.cache, test.values }}.plan(t)
		if p.DropsCache != test.want {
			t.Errorf("cache %d of %g values: DropsCache = %t", test.cache, test.values, p.DropsCache)
		}
	}
}
