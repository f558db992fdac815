package audit

import (
	"cmp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// use is an attempt to write a valid row.
type use struct {
	*record.Attempt
	token  record.Token
	log    int
	stored stored

	conflict                  workload.Conflict
	returnsValue, returnsTime bool
}

// before reports whether u must have taken effect before v. Nothing is known of
// when an uncertain attempt ends, nor of one machine's clock by another's.
func (u use) before(v use) bool {
	switch {
	case u.Outcome == record.Uncertain:
		return false
	case u.token.Client() == v.token.Client():
		return u.token < v.token
	}
	return u.log == v.log && u.Done < v.Sent
}

// checkKey judges all uses of one key.
func (a *auditor) checkKey(uses []use) {
	var winner *use // whose values are stored
	if i := slices.IndexFunc(uses, func(u use) bool { return u.stored.value != 0 }); i >= 0 {
		winner = &uses[i]
	}
	switch uses[0].conflict {
	case workload.Overwrite:
		a.checkOverwrites(uses, winner)
	case workload.Count:
		a.checkCounter(uses, winner)
	default:
		a.checkInserts(uses, winner)
	}
}

// checkInserts applies the rule that the first use of a key is stored, and the others are told so.
func (a *auditor) checkInserts(uses []use, winner *use) {
	for _, u := range uses {
		taken := winner != nil && winner.token != u.token && !u.before(*winner)
		switch {
		case u.Outcome == record.Acked && u.stored.value == 0:
			a.report.violate(Lost, u.token, "acknowledged with ID %d", u.Value)
		case u.Outcome == record.Acked:
			a.checkID(u, u.stored)
		case u.Outcome == record.Skipped && !taken:
			a.report.violate(Lost, u.token, "skipped, though its key was free")
		case u.Outcome == record.Failed && u.Code == duplicateKey && !taken:
			a.report.violate(Misdirected, u.token, "called a duplicate, though its key was free")
		}
	}
}

// checkOverwrites applies the rule that the last use of a key is stored, under the first one's ID.
func (a *auditor) checkOverwrites(uses []use, winner *use) {
	for _, u := range uses {
		switch {
		case u.Outcome != record.Acked:
		case winner == nil:
			a.report.violate(Lost, u.token, "acknowledged, but its key is not stored")
		case winner.before(u):
			a.report.violate(Lost, u.token, "acknowledged, but the values of the earlier %v are stored", winner.token)
		default:
			a.checkID(u, winner.stored)
		}
	}
}

func (a *auditor) checkID(u use, row stored) {
	if u.returnsValue && u.Value != row.value {
		a.report.violate(WrongValue, u.token, "was given ID %d, but its row has %d", u.Value, row.value)
	}
	if u.returnsTime && u.Time != row.time {
		a.report.violate(WrongValue, u.token, "was given time %d, but its row has %d", u.Time, row.time)
	}
}

// checkCounter applies the rule that each acknowledged use added one, each
// uncertain use at most one, and each was told the count that it made.
func (a *auditor) checkCounter(uses []use, creator *use) {
	var total, uncertain int64
	if creator != nil {
		total = creator.stored.value
	}
	var acked []use
	for _, u := range uses {
		switch u.Outcome {
		case record.Acked:
			acked = append(acked, u)
		case record.Uncertain:
			uncertain++
		}
	}
	if n := int64(len(acked)); total < n {
		a.report.violate(Lost, acked[0].token, "its counter is %d after %d acknowledged additions", total, n)
	} else if total > n+uncertain {
		a.report.violate(Duplicated, creator.token, "its counter is %d after %d acknowledged and %d uncertain additions", total, n, uncertain)
	}

	slices.SortFunc(acked, func(u, v use) int { return cmp.Compare(u.Value, v.Value) })
	latest := map[int]use{} // by log: of the uses with a lower count, the one sent last
	for i, u := range acked {
		if u.Value < 1 || u.Value > total || (i > 0 && u.Value == acked[i-1].Value) || (u.stored.value != 0) != (u.Value == 1) {
			a.report.violate(WrongValue, u.token, "was given count %d of %d, which is not its own", u.Value, total)
		}
		lower, ok := latest[u.log]
		if ok && u.before(lower) {
			a.report.violate(OutOfOrder, u.token, "was given count %d, but the later %v got %d", u.Value, lower.token, lower.Value)
		}
		if !ok || u.Sent >= lower.Sent {
			latest[u.log] = u
		}
	}
}
