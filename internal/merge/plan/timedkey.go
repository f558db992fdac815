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
		}
		switch {
		case own.Grain == 0, own.Grain >= coarseGrain, b.isNew(key):
		case timed.Grain == 0:
			*timed = own
		default:
			timed.Grain = max(timed.Grain, own.Grain)
			timed.Rest = slices.DeleteFunc(timed.Rest, func(slot int) bool { return !slices.Contains(own.Rest, slot) })
		}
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
