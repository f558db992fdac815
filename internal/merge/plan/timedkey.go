package plan

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// TimedKey stands for the keys in which only a rounded time tells some new rows apart. It says when rows are sent, and never what is stored.
type TimedKey struct {
	Grain time.Duration // to which the time is rounded, or zero if there is no such key
	Rest  []int         // rows meet only if they agree in these slots

	words  []int // the slots that may say how the time is rounded, since a statement's literals are lifted
	scales bool  // an epoch would be multiplied
}

// GrainOf returns the grain for one row, or zero.
func (k TimedKey) GrainOf(cells []value.Cell) time.Duration {
	const longestWord = 32
	grain := k.Grain
	for _, slot := range k.words {
		switch word := cells[slot].Bytes; {
		case len(word) > longestWord:
		case !k.scales && countsEpoch.Match(word):
			grain = max(grain, time.Second)
		default:
			grain = max(grain, grainOf("'"+string(word)+"'"))
		}
	}
	if grain >= coarseGrain {
		return 0
	}
	return grain
}

const (
	// usualGrain is assumed of a time that may be rounded, and does not show how far.
	usualGrain = time.Millisecond
	// No wait in a node brings rows together that came coarseGrain apart.
	coarseGrain = time.Minute
)

var (
	cutsCoarsely = regexp.MustCompile(`(?i)'(minute|hour|day|week|month|quarter|year)s?'|::date\b`)
	cutsSeconds  = regexp.MustCompile(`(?i)'sec(ond)?s?'|time(stamp)?(tz)?\(0\)|MI:?SS'`)
	countsEpoch  = regexp.MustCompile(`(?i)^[^*]*\bepoch\b[^*]*$`)
)

func (b *builder) buildTimedKey() {
	timed := &b.plan.TimedKey
	if b.Insert.Call != nil || b.plan.Keyed() {
		return
	}
	for _, key := range b.Table.Keys {
		var own TimedKey
		for _, name := range b.inTableOrder(key.Columns) {
			c := b.columns[name]
			own.Grain, own.Rest = max(own.Grain, b.grainIn(key, c)), append(own.Rest, c.slots...)
			if c.coarse {
				own.words = append(own.words, c.slots...)
				own.scales = own.scales || !value.IsInteger(c.base.OID) || strings.Contains(strings.ReplaceAll(c.sql, rowTime, ""), "*")
			}
		}
		switch {
		case own.Grain == 0, own.Grain >= coarseGrain, slices.ContainsFunc(key.Columns, b.mayBeID):
		case timed.Grain == 0:
			*timed = own
		default:
			timed.Grain = max(timed.Grain, own.Grain)
			timed.Rest = slices.DeleteFunc(timed.Rest, func(slot int) bool { return !slices.Contains(own.Rest, slot) })
		}
	}
}

// mayBeID reports whether a column may differ in each row whatever its time and slots. Holding such rows back would only slow them.
func (b *builder) mayBeID(name string) bool {
	switch c := b.columns[name]; {
	case len(c.draws) > 0:
		return true
	case b.temporal(c.base.Type):
		return false
	case c.changed, c.Generated:
		return true
	case c.given != nil && (c.given.LooksUp() || len(c.given.Sourced) > 0):
		return len(c.slots) == 0
	default:
		return c.fresh && (!strings.Contains(strings.ToLower(c.sql), "epoch") || strings.Contains(strings.ToLower(c.sql), "random"))
	}
}

// grainIn returns how far a key rounds the time in one of its columns, or zero.
func (b *builder) grainIn(key catalog.Key, c *column) (grain time.Duration) {
	switch {
	case !c.timed, c.base.OID == pgtype.DateOID:
		return 0
	case value.IsInteger(c.base.OID) && countsEpoch.MatchString(strings.ReplaceAll(c.sql, rowTime, "")):
		grain = time.Second
	case c.base.modifier >= 0 && c.base.modifier < microseconds && b.temporal(c.base.Type):
		grain = time.Microsecond * time.Duration(math.Pow10(microseconds-int(c.base.modifier)))
	}
	if c.coarse {
		grain = max(grain, grainOf(c.sql))
	}
	for _, e := range b.Table.Expressions {
		if e.Place == "generated column "+c.Name {
			grain = max(grain, grainOf(e.Text))
		}
	}
	if key.Computed != nil && key.Computed.MayRead(b.Table, c.Column) {
		grain = max(grain, grainOf(key.Computed.Words))
	}
	return grain
}

func grainOf(sql string) time.Duration {
	switch {
	case cutsCoarsely.MatchString(sql):
		return coarseGrain
	case cutsSeconds.MatchString(sql):
		return time.Second
	}
	return usualGrain
}
