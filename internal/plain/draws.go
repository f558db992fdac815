package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// nextStage begins a statement of a function's body. Nothing in an earlier one runs after it.
func (s *scanner) nextStage() {
	if s.detail != nil && s.depth == 0 {
		s.stages = append(s.stages, new(facts))
	}
}

// orderDraws returns a Work's Draws. What the body's stages do not account for may be drawn at any time.
func (w *walk) orderDraws() (draws [][]uint32) {
	k, unordered := w.work, [][]uint32{w.Sequences}
	if len(w.Sequences) < 2 || k.outline == nil || len(w.drawsOf(k.outline)) > 0 {
		return unordered
	}
	var all []uint32
	for _, stage := range k.stages {
		for _, drawn := range w.split(stage) {
			draws = append(draws, drawn)
			include(&all, drawn...)
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(all)), slices.Sorted(slices.Values(w.Sequences))) {
		return unordered
	}
	return draws
}

// split returns a stage's draws, in finer stages if it is one insert.
func (w *walk) split(stage *facts) (draws [][]uint32) {
	at := slices.IndexFunc(stage.keys, func(key catalog.Key) bool { return stage.refs[key].has(insert) })
	if at < 0 || stage.inserts > 1 {
		return [][]uint32{w.drawsOf(stage)}
	}
	target := w.find(stage.keys[at])
	if target == nil || target.many || len(target.relations) == 0 {
		return [][]uint32{w.drawsOf(stage)}
	}
	rest := &facts{calls: stage.calls}
	for i, key := range stage.keys {
		if i == at {
			rest.refer(key, stage.refs[key]&^(insert|fill))
		} else {
			rest.refer(key, stage.refs[key])
		}
	}
	others := w.drawsOf(rest)
	for _, r := range target.relations { // it goes to just one of them, so their order is no matter
		early, late := w.drawsOfInsert(r.OID)
		if include(&early, others...); len(late) > 0 { // they may be an update's triggers
			include(&late, others...)
		}
		draws = append(draws, early, late)
	}
	return draws
}

// drawsOfInsert returns what an insert draws up to its last row, and what its rows' AFTER triggers draw then.
func (w *walk) drawsOfInsert(table uint32) (early, late []uint32) {
	o := w.find(catalog.ByOID(table))
	if o == nil || slices.ContainsFunc(o.effects, func(e effect) bool { return e.passes }) {
		return slices.Clone(w.Sequences), nil
	}
	for _, e := range o.effects {
		if !e.when.has(insert | fill) {
			continue
		}
		if include(&early, w.drawsOf(e.facts)...); e.trigger == nil {
			continue
		}
		if drawn := w.drawsIn(func(apart *walk) { apart.fire(e.trigger, insert) }); e.trigger.followsWrite {
			include(&late, drawn...)
		} else {
			include(&early, drawn...)
		}
	}
	return early, late
}

func (w *walk) drawsOf(part *facts) []uint32 {
	return w.drawsIn(func(apart *walk) { apart.add(part) })
}

// drawsIn returns the sequences that a part of what w has followed may draw from.
func (w *walk) drawsIn(part func(*walk)) []uint32 {
	whole, apart := w.work, w.newWalk()
	w.work, apart.searched = newWork(), slices.Clone(w.searched)
	w.work.within = someCaller
	part(apart)
	apart.all(new(facts))
	if w.work = whole; apart.level() == Owner || apart.Kinds.Has(DrawsAny) {
		return w.Sequences
	}
	return apart.Sequences
}
