package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

const upsert = "ON CONFLICT (flow, seq) DO UPDATE SET "

func TestSpellingsShareAPlan(t *testing.T) {
	describe := func(p *Plan) string { return fmt.Sprint(p.SQL(Variant{Guards: p.Guards}), p.Params()) }
	want := describe(insert{}.plan(t))
	for _, in := range []insert{
		{row: "(flow, seq) VALUES ('a', 1)"},
		{row: "(seq, flow) VALUES ($2, $1)"},
		{row: "(flow, seq) VALUES ($1::text, $2)", params: []uint32{text, bigint}},
		{row: "(id, flow, seq, at) VALUES (DEFAULT, $1, $2, DEFAULT)"},
		{row: "(flow, seq, at) SELECT $1, $2, CURRENT_TIMESTAMP"},
		{tail: "RETURNING id, at"},
	} {
		if got := describe(in.plan(t)); got != want {
			t.Errorf("%s:\n got %s\nwant %s", in.row, got, want)
		}
	}
}

func TestRefusals(t *testing.T) {
	for reason, in := range map[string]insert{
		"has a rule":                       {alter: func(t *catalog.Table) { t.Obstacles = []string{"events has a rule"} }},
		"at calls function pg_sleep":       {alter: func(t *catalog.Table) { t.Expressions[0].Calls = []uint32{sleepOID} }},
		"has a subquery":                   {alter: func(t *catalog.Table) { t.Expressions[0].Subquery = true }},
		"statement calls":                  {tail: "RETURNING pg_sleep($2)"},
		"declared but not used":            {params: []uint32{text, integer, integer}},
		"events is not a column":           {tail: "RETURNING events"},
		"OVERRIDING USER VALUE":            {row: "(flow, seq) OVERRIDING USER VALUE VALUES ($1, $2)"},
		"points back":                      {tail: upsert + "note = $1", alter: withParent(true, true)},
		"depends on the row's time":        {tail: "ON CONFLICT (flow, at) DO UPDATE SET seq = EXCLUDED.seq"},
		"draws a new value":                {tail: upsert + "id = DEFAULT"},
		"a foreign key points":             {tail: upsert + "note = EXCLUDED.flow", alter: func(t *catalog.Table) { t.Columns[3].Referenced = true }},
		"may be left out":                  {row: "(flow, seq) VALUES ($1, COALESCE($2, nextval('s')))"},
		"nextval":                          {row: "(flow, seq) SELECT $1, $2 + nextval('s') + nextval('s')"},
		"ahead of time":                    {tail: upsert + "seq = COALESCE($2, events.seq) * $2"},
		"domain d reads a setting":         {names: withRule(catalog.Expression{Calls: []uint32{settingOID}, Text: "current_setting('application_name'::text)"})},
		"domain d calls function pg_sleep": {names: withRule(catalog.Expression{Calls: []uint32{sleepOID}})},
		"short sequence":                   {alter: func(t *catalog.Table) { s := &t.Columns[0].Sequences[0]; s.Max, s.Readable = 1000, false }},
		"not insert into column ":          {row: "(flow, seq, at) VALUES ($1, $2, DEFAULT)", alter: func(t *catalog.Table) { t.Columns[4].Insertable = false }},
	} {
		_, _, err := in.build(t)
		if refusal, ok := errors.AsType[*Refusal](err); !ok || !strings.Contains(refusal.Reason, reason) {
			t.Errorf("got %v, want a refusal with %q", err, reason)
		}
	}
}

func TestASharedTransactionMayShowOnlyWithConsent(t *testing.T) {
	for name, in := range map[string]insert{
		"a default with its ID":   {alter: func(t *catalog.Table) { t.Expressions[0].Calls = []uint32{transactionOID} }},
		"its ID returned":         {tail: "RETURNING xmin"},
		"a check with now()":      {alter: withCheck(catalog.Expression{Calls: []uint32{nowOID}})},
		"a domain with the date":  {names: withRule(catalog.Expression{Clock: true})},
		"a time read from text":   {alter: func(t *catalog.Table) { t.Expressions[0].ClockText = true }},
		"a column it cannot name": {alter: func(t *catalog.Table) { t.Columns[4].Insertable = false }},
	} {
		_, _, err := in.build(t)
		if refusal, ok := errors.AsType[*Refusal](err); !ok || !strings.Contains(refusal.Hint, "share-transaction") {
			t.Errorf("%s: got %v", name, err)
		}
		in.shares = true
		if _, _, err := in.build(t); err != nil {
			t.Errorf("%s, with consent: %v", name, err)
		}
	}
}

func TestEveryClockIsTheRowsOwn(t *testing.T) {
	p, binding, err := insert{tail: upsert + "at = DEFAULT, note = LOCALTIME WHERE events.at < now() RETURNING CURRENT_DATE"}.build(t)
	if err != nil {
		t.Fatal(err)
	}
	if _, clocks := sqltext.ReplaceClock(binding.Own, ""); clocks != 5 || strings.Count(binding.Own, rowTime) != clocks {
		t.Errorf("want the row's time in five places of\n%s", binding.Own)
	}
	if sql := p.SQL(Variant{Returning: binding.FromServer()}); strings.Count(sql, "pg_catalog.now() OPERATOR(pg_catalog.+)") != 5 {
		t.Errorf("want the row's time in five places of\n%s", sql)
	}
}

func TestWitnesses(t *testing.T) {
	for sql, want := range map[string][]string{
		"seq = $2":                                          nil,
		"seq = events.seq + $2":                             nil,
		"seq = events.seq + $2 / $2":                        {"$4 / $4"},
		"id = COALESCE(events.id, $2)":                      {"($4)::bigint"},
		"seq = $2 WHERE $2 / $2 = $2 OR events.seq IS NULL": {"$4 / $4 = $4"},
	} {
		if got := (insert{tail: upsert + sql}).plan(t).witnesses; !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", sql, got, want)
		}
	}
}

func TestKnownColumns(t *testing.T) {
	for name, test := range map[string]struct {
		insert
		want []Known
	}{
		"the ID and the time": {insert{tail: "RETURNING public.events.id, at AS t", alter: coarse}, []Known{{bigint, -1, nil}, {timestamptzOID, 3, nil}}},
		"and another column":  {insert{tail: "RETURNING id, flow"}, nil},
		"an old value":        {insert{tail: "RETURNING old.id"}, nil},
		"of an upsert":        {insert{tail: upsert + "note = $1 RETURNING id"}, nil},
		"without the right":   {insert{tail: "RETURNING id", alter: unreadable}, nil},
	} {
		_, binding, err := test.build(t)
		if err != nil || !slices.Equal(binding.Known, test.want) {
			t.Errorf("%s: %+v, %v", name, binding, err)
		}
	}
}

func TestOncePerKey(t *testing.T) {
	for name, test := range map[string]struct {
		insert
		once bool
	}{
		"plain":                 {insert{}, false},
		"a precise time in SET": {insert{tail: upsert + "at = now()"}, false},
		"a coarse column":       {insert{tail: upsert + "at = now()", alter: coarse}, true},
		"through EXCLUDED":      {insert{tail: upsert + "at = EXCLUDED.at", alter: coarse}, true},
		"the date":              {insert{tail: upsert + "at = CURRENT_DATE"}, true},
	} {
		if p := test.plan(t); p.OncePerKey != test.once {
			t.Errorf("%s: OncePerKey %t", name, p.OncePerKey)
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
	const always, duplicates, parents = GuardValues | GuardChecks, GuardKeys | GuardUnique, GuardParents
	natural := [][]int{{0, 1}}
	for name, test := range map[string]struct {
		insert
		guards  Guards
		ownOnly bool
		keys    [][]int
	}{
		"plain":                {insert{}, always | duplicates, false, natural},
		"unreadable":           {insert{alter: unreadable}, always | GuardUnique, false, natural},
		"partitioned":          {insert{alter: partitioned}, always | GuardUnique, false, natural},
		"a key with now()":     {insert{alter: keyedByTime}, always | GuardUnique, false, nil},
		"a partial index":      {insert{alter: func(t *catalog.Table) { t.Keys[1].Plain = false }}, always | GuardUnique, false, nil},
		"a conflict clause":    {insert{tail: "ON CONFLICT DO NOTHING"}, always, false, natural},
		"a parent":             {insert{alter: withParent(false, true)}, always | duplicates | parents, false, natural},
		"an unreadable parent": {insert{alter: withParent(false, false)}, always | duplicates, false, natural},
		"its own parent":       {insert{alter: withParent(true, true)}, always | duplicates | parents, true, natural},
		"its own, unreadable":  {insert{alter: withParent(true, false)}, always | duplicates, true, natural},
	} {
		p := test.plan(t)
		if p.Guards != test.guards || p.OwnOnly != test.ownOnly || !slices.EqualFunc(p.Keys, test.keys, slices.Equal) {
			t.Errorf("%s: guards %b, own only %t, keys %v", name, p.Guards, p.OwnOnly, p.Keys)
		}
	}
}

func TestEachGuardButTheProxysChangesTheStatement(t *testing.T) {
	p := insert{alter: withParent(false, true), bounds: "seq < 10"}.plan(t)
	for guard := Guards(1); guard < 1<<GuardCount; guard <<= 1 {
		if (p.SQL(Variant{Guards: guard}) == p.SQL(Variant{})) != (guard == GuardValues) {
			t.Errorf("guard %b gives\n%s", guard, p.SQL(Variant{Guards: guard}))
		}
	}
}

func TestRowsAreTaggedUnlessAllAreStoredAndNoneReturned(t *testing.T) {
	for _, test := range []struct {
		tail   string
		guards Guards
		want   bool
	}{{"", 0, false}, {"", GuardValues, false}, {"", GuardChecks, true}, {"RETURNING id", 0, false}, {"RETURNING flow", 0, true}, {"ON CONFLICT DO NOTHING", 0, true}} {
		p, binding, err := insert{tail: test.tail}.build(t)
		if err != nil {
			t.Fatal(err)
		}
		v := Variant{Guards: test.guards, Returning: binding.FromServer()}
		if p.Tagged(v) != test.want || strings.Contains(p.SQL(v), "RETURNING") != test.want {
			t.Errorf("%q with guards %b: tagged is not %t", test.tail, test.guards, test.want)
		}
	}
}

func TestConflictClauses(t *testing.T) {
	for name, test := range map[string]struct {
		insert
		keyed, skipIsAnswer bool
	}{
		"nothing":                          {insert{tail: "ON CONFLICT DO NOTHING"}, true, true},
		"nothing, on the row's time":       {insert{tail: "ON CONFLICT DO NOTHING", alter: keyedByTime}, false, false},
		"nothing, with a later draw":       {insert{tail: "ON CONFLICT DO NOTHING", alter: undrawable}, true, true},
		"columns in another order":         {insert{tail: "ON CONFLICT (seq, flow) DO UPDATE SET note = EXCLUDED.flow"}, true, true},
		"a constraint":                     {insert{tail: `ON CONFLICT ON CONSTRAINT "natural" DO UPDATE SET note = EXCLUDED.flow`}, true, true},
		"a coarse time that WHERE ignores": {insert{tail: upsert + "at = now() WHERE events.note <> $1", alter: coarse}, true, true},
		"a coarse time that WHERE reads":   {insert{tail: upsert + "at = now() WHERE events.at < EXCLUDED.at", alter: coarse}, true, true},
		"a key that every row draws":       {insert{tail: "ON CONFLICT (id) DO UPDATE SET note = EXCLUDED.flow"}, false, true},
	} {
		p := test.plan(t)
		if (p.Keys != nil) != test.keyed || test.keyed && !slices.Equal(p.Keys[0], []int{0, 1}) || p.SkipIsAnswer != test.skipIsAnswer {
			t.Errorf("%s: keyed by %v, a skip is an answer %t", name, p.Keys, p.SkipIsAnswer)
		}
	}
}

func TestSetReadsTheRowsValueFromExcludedAndAnyOtherFromASlot(t *testing.T) {
	p := insert{
		row: "(flow, seq, note) VALUES ($1, $2, $3)", tail: upsert + "note = $3, flow = $4", params: []uint32{text, integer, text, text},
	}.plan(t)
	if !strings.HasSuffix(p.conflict, `SET "note" = EXCLUDED."note", "flow" = $5`) || len(p.Slots) != 4 {
		t.Errorf("%d slots for %s", len(p.Slots), p.conflict)
	}
}

func TestCopyStandsInOnlyWhereNothingIsComputed(t *testing.T) {
	columns := []CopyColumn{{Known: Known{bigint, -1, nil}}, {Slot: 0}, {Slot: 1}, {Known: Known{timestamptzOID, -1, nil}}}
	for name, test := range map[string]struct {
		insert
		want bool
	}{
		"plain":                       {insert{}, true},
		"the drawn ID":                {insert{tail: "RETURNING events.id AS n"}, true},
		"an expression of the ID":     {insert{tail: "RETURNING -id"}, false},
		"another column":              {insert{tail: "RETURNING flow"}, false},
		"its time":                    {insert{tail: "RETURNING at"}, true},
		"a type with no binary input": {insert{names: func(n *catalog.Names) { n.Types[text].Receives = false }}, false},
		"an ID it may not read":       {insert{tail: "RETURNING id", alter: unreadable}, false},
		"an ID not drawn first":       {insert{alter: undrawable}, false},
		"a computed value":            {insert{row: "(flow, seq) VALUES (lower($1), $2)"}, false},
		"a conflict clause":           {insert{tail: "ON CONFLICT DO NOTHING"}, true},
		"row security":                {insert{alter: func(t *catalog.Table) { t.RowSecurity = true }}, false},
		"its own parent":              {insert{alter: withParent(true, true)}, false},
	} {
		p, binding, err := test.build(t)
		if err != nil {
			t.Fatal(err)
		}
		if c := p.Copy; (c != nil && binding.FromServer() == nil) != test.want || c != nil && !slices.Equal(c.Columns, columns) {
			t.Errorf("%s: %+v", name, c)
		}
	}
}

func TestScreenReadsOnlyWhatItsGuardsNeed(t *testing.T) {
	p := insert{row: "(flow, seq, note) VALUES ($1, $2, $3)", params: []uint32{text, integer, text}}.plan(t)
	for guards, want := range map[Guards][]bool{GuardChecks: {false, true, false}, GuardKeys: {true, true, false}} {
		if sql, reads := p.ScreenSQL(guards); sql == "" || !slices.Equal(reads, want) {
			t.Errorf("guards %b: %s reads %v", guards, sql, reads)
		}
	}
}

func TestACachedSequenceIsDropped(t *testing.T) {
	for cache, want := range map[int64]bool{1: false, 20: true} {
		if p := (insert{alter: func(t *catalog.Table) { t.Columns[0].Sequences[0].Cache = cache }}).plan(t); p.Caches != want {
			t.Errorf("cache %d: Caches = %t", cache, p.Caches)
		}
	}
}
