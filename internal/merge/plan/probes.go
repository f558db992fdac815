package plan

import (
	"maps"
	"slices"
	"strings"
)

// probe is one key's part of GuardKeys.
type probe struct {
	constraint, sql string
	key             KeySet
}

// KeySet has a bit for each of a plan's Keys, as far as there are bits.
type KeySet uint32

// AllKeys is the full KeySet.
const AllKeys = ^KeySet(0)

// Has reports whether the key at an index is in the set. Those past the last bit always are.
func (s KeySet) Has(index int) bool { return ^s&(1<<index) == 0 }

// Count returns how many of so many keys are in the set.
func (s KeySet) Count(keys int) (n int) {
	for i := range keys {
		if s.Has(i) {
			n++
		}
	}
	return n
}

// KeysNamed returns the keys that an error may mean by a constraint's name.
func (p *Plan) KeysNamed(constraint string) KeySet {
	i := slices.IndexFunc(p.probes, func(probe probe) bool { return probe.constraint == constraint })
	if i < 0 || constraint == "" || p.probes[i].key == 0 {
		return AllKeys
	}
	return p.probes[i].key
}

// Probing returns a plan whose GuardKeys looks only for some keys, which KeysNamed has given.
func (p *Plan) Probing(keys KeySet) *Plan {
	if keys == AllKeys {
		return p
	}
	p = new(*p)
	p.conditions = maps.Clone(p.conditions)
	p.conditions[GuardKeys] = strings.Join(probeConditions(p.probes, keys), " AND ")
	return p
}

func probeConditions(probes []probe, keys KeySet) (conditions []string) {
	for _, probe := range probes {
		if probe.key&^keys == 0 && !slices.Contains(conditions, probe.sql) {
			conditions = append(conditions, probe.sql)
		}
	}
	return conditions
}

// keyOn returns the bit of the plan's key that has these columns, or zero.
func (b *builder) keyOn(columns []string) KeySet {
	slots, _ := b.slotsOf(b.inTableOrder(columns))
	if i := slices.IndexFunc(b.plan.Keys, func(key []int) bool { return slices.Equal(key, slots) }); i >= 0 {
		return 1 << i
	}
	return 0
}
