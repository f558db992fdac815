package plain

import "slices"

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
		drawn := w.drawsOf(stage)
		draws = append(draws, drawn)
		include(&all, drawn...)
	}
	if !slices.Equal(slices.Sorted(slices.Values(all)), slices.Sorted(slices.Values(w.Sequences))) {
		return unordered
	}
	return draws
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
