package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

func TestGrainOfATimedKey(t *testing.T) {
	cutByIndex := func(words string) func(*catalog.Table) {
		return func(t *catalog.Table) { t.Keys[1].Computed = &catalog.Expression{Reads: []int{5}, Words: words} }
	}
	for name, test := range map[string]struct {
		alter func(*catalog.Table)
		grain time.Duration
	}{
		"microseconds":                          {func(*catalog.Table) {}, 0},
		"milliseconds":                          {coarse, time.Millisecond},
		"seconds":                               {func(t *catalog.Table) { t.Columns[4].Modifier = 0 }, time.Second},
		"cut to seconds":                        {cutByIndex("'second'"), time.Second},
		"cut to hours":                          {cutByIndex("'hour'"), 0},
		"cut in some way":                       {cutByIndex(""), time.Millisecond},
		"beside a new ID":                       {func(t *catalog.Table) { coarse(t); t.Keys[1].Columns = []string{"id", "at"} }, 0},
		"beside one that the role may not draw": {func(t *catalog.Table) { coarse(t); undrawable(t); t.Keys[1].Columns = []string{"id", "at"} }, 0},
		"outside all keys":                      {func(t *catalog.Table) { coarse(t); t.Keys[1].Columns = []string{"flow"} }, 0},
	} {
		key := insert{alter: func(t *catalog.Table) { keyedByTime(t); test.alter(t) }}.plan(t).TimedKey
		if key.Grain != test.grain || key.Grain > 0 && !slices.Equal(key.Rest, []int{0}) {
			t.Errorf("%s: got %+v", name, key)
		}
	}
}

func TestGrainFromALiftedLiteral(t *testing.T) {
	key := TimedKey{Grain: usualGrain, words: []int{0}}
	for word, want := range map[string]time.Duration{"second": time.Second, "epoch": time.Second, "YYYYMMDDHH24MISS": time.Second, "hour": 0, "UTC": usualGrain} {
		if got := key.GrainOf([]value.Cell{{Bytes: []byte(word)}}); got != want {
			t.Errorf("%s: got %v", word, got)
		}
	}
}
