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
		for _, choice := range w.choices(stage) {
			drawn := w.drawsOf(choice)
			draws = append(draws, drawn)
			include(&all, drawn...)
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(all)), slices.Sorted(slices.Values(w.Sequences))) {
		return unordered
	}
	return draws
}

// choices returns a stage once for each table that its only insert may go to. Just one of them runs, so their order is no matter.
func (w *walk) choices(stage *facts) (choices []*facts) {
	at := slices.IndexFunc(stage.keys, func(key catalog.Key) bool { return stage.refs[key].has(insert) })
	if at < 0 || stage.inserts > 1 {
		return []*facts{stage}
	}
	target := w.find(stage.keys[at])
	if target == nil || target.many || len(target.relations) < 2 {
		return []*facts{stage}
	}
	for _, r := range target.relations {
		choice := &facts{calls: stage.calls}
		for i, key := range stage.keys {
			u := stage.refs[key]
			if i == at {
				choice.refer(catalog.ByOID(r.OID), u&(write|fill))
				u &^= insert | fill
			}
			choice.refer(key, u)
		}
		choices = append(choices, choice)
	}
	return choices
}

// drawsOf returns the sequences that a part of what w has followed may draw from.
func (w *walk) drawsOf(part *facts) []uint32 {
	whole, apart := w.work, w.newWalk()
	w.work, apart.searched = newWork(), slices.Clone(w.searched)
	w.work.within = someCaller
	apart.all(part)
	if w.work = whole; apart.level() == Owner || apart.Kinds.Has(DrawsAny) {
		return w.Sequences
	}
	return apart.Sequences
}
