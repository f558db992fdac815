// Package reach widens a statement's footprint by what the database runs on its behalf: the bodies of
// functions, triggers, defaults, views and policies.
//
// Without it the proxy would have to pin every client that calls a function, because a custom setting
// made inside one cannot be listed afterwards, and probe after every write, in case a sequence was drawn.
// With it, a statement that reaches nothing stateful costs a few map look-ups.
//
// DDL from elsewhere can outdate what is known at any moment. So after each transaction a Watch tells whether
// the backend may have acted on a definition that has not been compared with ours, and Catalog.Verify compares.
package reach

import (
	"slices"

	"pgcarpool/internal/session/classify"
)

// Reach is all that some statements may leave in a server session. Its Refs are unused.
type Reach struct {
	classify.Footprint
	Sequences []uint32 // those it may draw from, unless it has the Draws effect
	Namesakes []string // and the names of others, each of which many schemas have; letters, digits and _ only
}

// stateOf returns the Reach of what f leaves by itself. It has none of f's names, which would be copied with it.
func stateOf(f *classify.Footprint) *Reach {
	return &Reach{Footprint: classify.Footprint{Effects: f.Effects, Settings: f.Settings, Locals: f.Locals, Defaults: f.Defaults}}
}

// maxSequences is how many sequences a Reach names before it has the Draws effect instead.
const maxSequences = 16

// Reset empties r and keeps its memory.
func (r *Reach) Reset() {
	r.Footprint.Reset()
	r.Sequences, r.Namesakes = r.Sequences[:0], r.Namesakes[:0]
}

// MayDraw reports whether a sequence may have been drawn.
func (r *Reach) MayDraw() bool { return len(r.Sequences) > 0 || r.DrawsUnlisted() }

// DrawsUnlisted reports whether one may have been drawn that is not in Sequences.
func (r *Reach) DrawsUnlisted() bool { return len(r.Namesakes) > 0 || r.Effects.Has(classify.Draws) }

// add widens r and reports whether it changed.
func (r *Reach) add(other *Reach) bool {
	effects, size := r.Effects, r.size()
	r.Add(&other.Footprint)
	r.Sequences = union(r.Sequences, other.Sequences, &r.Effects)
	r.Namesakes = union(r.Namesakes, other.Namesakes, &r.Effects)
	return r.Effects != effects || r.size() != size
}

func union[T comparable](sequences, more []T, effects *classify.Effects) []T {
	for _, sequence := range more {
		switch {
		case slices.Contains(sequences, sequence):
		case len(sequences) == maxSequences:
			*effects |= classify.Draws
		default:
			sequences = append(sequences, sequence)
		}
	}
	return sequences
}

func (r *Reach) size() int {
	return len(r.Settings) + len(r.Locals) + len(r.Defaults) + len(r.Sequences) + len(r.Namesakes)
}
