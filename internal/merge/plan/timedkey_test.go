package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

func TestGrainOfATimedKey(t *testing.T) {
	const none, unknown = -1, 0
	cutTo := func(unit string) func(*catalog.Table) {
		return func(t *catalog.Table) { t.Expressions[0].Text = "date_trunc('" + unit + "'::text, now())" }
	}
	for name, test := range map[string]struct {
		alter func(*catalog.Table)
		grain time.Duration
	}{
		"microseconds":                          {func(*catalog.Table) {}, none},
		"milliseconds":                          {coarse, time.Millisecond},
		"seconds":                               {func(t *catalog.Table) { t.Columns[4].Modifier = 0 }, time.Second},
		"cut to seconds":                        {cutTo("second"), time.Second},
		"cut to hours":                          {cutTo("hour"), none},
		"cut in some way":                       {func(t *catalog.Table) { t.Keys[1].Computed = &catalog.Expression{Reads: []int{5}} }, unknown},
		"compared in some way":                  {func(t *catalog.Table) { t.Keys[1].Excludes = true }, unknown},
		"beside a new ID":                       {func(t *catalog.Table) { coarse(t); t.Keys[1].Columns = []string{"id", "at"} }, none},
		"beside one that the role may not draw": {func(t *catalog.Table) { coarse(t); undrawable(t); t.Keys[1].Columns = []string{"id", "at"} }, none},
		"outside all keys":                      {func(t *catalog.Table) { coarse(t); t.Keys[1].Columns = []string{"flow"} }, none},
	} {
		keys := insert{alter: func(t *catalog.Table) { keyedByTime(t); test.alter(t) }}.plan(t).TimedKeys
		if (keys == nil) != (test.grain == none) || keys != nil && (keys[0].Grain != test.grain || !slices.Equal(keys[0].Rest, []int{0})) {
			t.Errorf("%s: got %+v", name, keys)
		}
	}
}

func TestUnitFromALiftedLiteral(t *testing.T) {
	key := TimedKey{units: []int{0}}
	for word, want := range map[string]bool{"second": true, "s": true, "ms": true, "hour": false, "Days": false} {
		if got := key.Binds([]value.Cell{{Bytes: []byte(word)}}); got != want {
			t.Errorf("%s: got %v", word, got)
		}
	}
}

func TestTimeInAZoneKeepsItsMicroseconds(t *testing.T) {
	for sql, want := range map[string]bool{
		"(now() AT TIME ZONE 'utc'::text)": true, "timezone('utc'::text, now())": true,
		"((now() AT TIME ZONE 'utc'::text))::timestamp(0) without time zone": false,
	} {
		sql, _ = sqltext.Qualify(sql)
		c := column{timed: true, coarse: true, base: baseType{Type: &catalog.Type{OID: pgtype.TimestampOID}, modifier: -1}}
		if c.sql, _ = sqltext.ReplaceClock(sql, rowTime); c.keepsMicroseconds() != want {
			t.Errorf("%s: want %v", c.sql, want)
		}
	}
}
