package plan

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// TimedKey is a key in which only a rounded time may tell some new rows apart. It says when rows are sent, and never what is stored.
// Every key that the time can reach is one, unless it plainly has an ID or microseconds, or no more than the minute.
type TimedKey struct {
	Salt  uint32        // tells it from other keys
	Grain time.Duration // to which the time is rounded, or zero if only the server knows
	Rest  []int         // rows meet only if they agree in these slots

	voids []int // a row with a NULL in one of these slots meets no other
	units []int // if there are any, the time is only cut to the units that these slots name
}

// Binds reports whether a row could meet another under the key because they have waited together.
func (k *TimedKey) Binds(cells []value.Cell) bool {
	isNull := func(slot int) bool { return cells[slot].Bytes == nil }
	isFine := func(slot int) bool { return !coarseUnit.Match(cells[slot].Bytes) }
	return !slices.ContainsFunc(k.voids, isNull) && (k.units == nil || slices.ContainsFunc(k.units, isFine))
}

// GrainOf is Grain for one row.
func (k *TimedKey) GrainOf(cells []value.Cell) time.Duration {
	if len(k.units) == 1 {
		return unitGrain(string(cells[k.units[0]].Bytes))
	}
	return k.Grain
}

func unitGrain(unit string) time.Duration {
	switch strings.TrimSuffix(strings.ToLower(strings.Trim(unit, "'")), "s") {
	case "second", "sec":
		return time.Second
	case "millisecond":
		return time.Millisecond
	}
	return 0
}

var (
	// No wait in a node brings rows together that came a coarseUnit apart.
	coarseUnit = regexp.MustCompile(`(?i)^'?(minute|hour|day|week|month|quarter|year)s?'?$`)
	// truncation matches a value that is one call, once the time in it is a word.
	truncation = regexp.MustCompile(`(?i)^(?:pg_catalog ?\. ?)?date_trunc ?\( ?(?:\$(\d+)|('\w+'))[^()]*\)$`)
	// inZone matches one that is that word in some zone.
	inZone     = regexp.MustCompile(`(?i)^(\(? ?t at time zone (\$\d+|'[\w/]+')[\w:. "]*\)?|(pg_catalog ?\. ?)?timezone ?\([^()]*, ?t ?\))$`)
	timeAsWord = strings.NewReplacer(rowTime, "t", runningClock, "t").Replace

	randomMakers = append([]string{"random", "gen_random_bytes", "uuidv7", "uuid_generate_v1", "uuid_generate_v1mc"}, idMakers...)
)

const runningClock = "pg_catalog.clock_timestamp()"

func (b *builder) buildTimedKeys() {
	if b.Insert.Call != nil || b.plan.Keyed() {
		return
	}
	for i, key := range b.Table.Keys {
		if timed, ok := b.timedKey(key); ok {
			timed.Salt = b.Table.OID + uint32(i)<<24
			b.plan.TimedKeys = append(b.plan.TimedKeys, timed)
		}
	}
}

func (b *builder) timedKey(key catalog.Key) (timed TimedKey, ok bool) {
	var grains []time.Duration
	for _, name := range b.inTableOrder(key.Columns) {
		c := b.columns[name]
		asStored := !key.Excludes && (key.Computed == nil || !key.Computed.MayRead(b.Table, c.Column))
		asGiven := asStored && !c.changed && !b.partitionsGenerate()
		if asStored && b.isID(c) || asGiven && c.keepsMicroseconds() {
			return timed, false
		}
		if asGiven && c.direct && !key.NullsMeet {
			timed.voids = append(timed.voids, c.slots...)
		}
		if len(key.Columns) == 1 && c.changed && !b.temporal(c.base.Type) {
			if timed.Rest, timed.voids = b.consultedSlots(c), c.slots; timed.Rest == nil {
				return timed, false
			}
		}
		for _, from := range b.sourcesOf(c) {
			timed.Rest = append(timed.Rest, from.slots...)
			switch cut := truncation.FindStringSubmatch(timeAsWord(from.sql)); {
			case !b.mayHoldTime(from), c.base.OID == pgtype.DateOID:
			case cut != nil && !from.changed && cut[1] != "":
				param, _ := strconv.Atoi(cut[1]) // it is all digits
				timed.units = append(timed.units, param-firstSlot)
			case cut != nil && !from.changed && coarseUnit.MatchString(cut[2]):
			case asGiven && from == c:
				grains = append(grains, c.grain(cut))
			default:
				grains = append(grains, 0)
			}
		}
	}
	if grains == nil {
		return timed, timed.units != nil
	}
	if timed.units = nil; slices.Max(grains) > 0 { // any one column tells rows apart
		timed.Grain = max(slices.Max(grains), time.Millisecond)
	}
	return timed, true
}

// grain returns how far c's time is plainly rounded, or zero. cut is its match of truncation.
func (c *column) grain(cut []string) time.Duration {
	if cut != nil {
		return unitGrain(cut[2])
	}
	if (c.sql == rowTime || c.sql == runningClock) && c.base.Category == catalog.CategoryDateTime && c.base.modifier >= 0 {
		return time.Microsecond * time.Duration(math.Pow10(microseconds-int(c.base.modifier)))
	}
	return 0
}

func (c *column) keepsMicroseconds() bool {
	whole := c.base.OID == pgtype.TimestampOID && (c.base.modifier < 0 || c.base.modifier == microseconds)
	return c.timed && (!c.coarse || whole && inZone.MatchString(timeAsWord(c.sql)))
}

// sourcesOf returns the columns that c's value is made of.
func (b *builder) sourcesOf(c *column) []*column {
	return slices.DeleteFunc(slices.Clone(b.row), func(from *column) bool {
		return from != c && (!c.Generated || !b.generatedFrom(c, from)) && (!b.partitionsGenerate() || !b.mayHoldTime(from))
	})
}

// consultedSlots returns those that a trigger may make c's value of. Without them, all rows of the table would wait for each other.
func (b *builder) consultedSlots(c *column) (slots []int) {
	work := b.functionOf(b.assigner(Events(b.Insert), c.Name)).Work
	for _, from := range b.row {
		if work != nil && slices.Contains(work.Consulted, from.Name) {
			slots = append(slots, from.slots...)
		}
	}
	return slots
}

// partitionsGenerate reports whether a partition may compute a column otherwise than the table.
func (b *builder) partitionsGenerate() bool {
	return slices.ContainsFunc(b.Table.Expressions, func(own catalog.Expression) bool {
		return own.Place == "a generated column of a partition" && !slices.ContainsFunc(b.Table.Expressions, func(e catalog.Expression) bool {
			return strings.HasPrefix(e.Place, "generated column ") && slices.Equal(e.Calls, own.Calls)
		})
	})
}

func (b *builder) mayHoldTime(c *column) bool {
	return c.timed || b.leadsTo(runningClocks, c.asked) || c.changed && slices.ContainsFunc(b.triggers(), b.stamps)
}

// isID reports whether a column has a drawn or random part. Holding such rows back would only slow them.
func (b *builder) isID(c *column) bool {
	makesIt := func(t *catalog.Trigger) bool {
		work := b.functionOf(t).Work
		return t.Before && callsAny(work, randomMakers) && c.changed && (len(c.slots) == 0 || len(work.Assigned) == 1)
	}
	switch {
	case len(c.draws) > 0:
		return true
	case b.temporal(c.base.Type):
		return false
	}
	return b.leadsTo(randomMakers, c.asked) || slices.ContainsFunc(b.triggers(), makesIt)
}
