package listen

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/session/notify"
)

// maxUnmatched bounds the different notifications that overlap remembers, at about 64 bytes each.
const maxUnmatched = 1 << 20

// backward reads a stream from its end.
type backward struct {
	stream *stream
	left   int // pieces
	piece  []notification
	err    error
}

func (s *stream) backward() *backward { return &backward{stream: s, left: s.pieces()} }

// previous returns nil at the stream's start, or at an error.
func (b *backward) previous() (n notification) {
	for len(b.piece) == 0 {
		if b.left == 0 || b.err != nil {
			return nil
		}
		var data []byte
		b.left--
		data, b.err = b.stream.piece(b.left)
		b.piece = slices.AppendSeq(b.piece, notifications(data))
	}
	n, b.piece = b.piece[len(b.piece)-1], b.piece[:len(b.piece)-1]
	return n
}

// run is a series of notifications that both streams have, or that only one has.
type run struct {
	length int
	both   bool
}

// overlap says, from first to last, which of the hub's notifications the backend has had too. The streams end at the same place,
// and on the hub's channels they nearly always agree as far back as the backend's goes, and little is remembered.
func overlap(hub, backend *stream) ([]run, error) {
	channels := map[string]bool{} // in the client's encoding, as both streams have them
	if err := hub.each(func(n notification) error { channels[n.channel()] = true; return nil }); err != nil {
		return nil, err
	}
	var runs []run
	ours, theirs, unmatched := hub.backward(), backend.backward(), map[[sha256.Size]byte]int{}
	for n := ours.previous(); n != nil; n = ours.previous() {
		sum := sha256.Sum256(n)
		for unmatched[sum] == 0 {
			if other := theirs.previous(); other == nil {
				break
			} else if channels[other.channel()] {
				unmatched[sha256.Sum256(other)]++
			}
			if len(unmatched) > maxUnmatched {
				return nil, notify.Overflow()
			}
		}
		both := unmatched[sum] > 0
		if unmatched[sum]--; unmatched[sum] <= 0 {
			delete(unmatched, sum)
		}
		if len(runs) == 0 || runs[len(runs)-1].both != both {
			runs = append(runs, run{both: both})
		}
		runs[len(runs)-1].length++
	}
	slices.Reverse(runs)
	return runs, cmp.Or(ours.err, theirs.err)
}

// join gives out the hub's notifications that the backend has not had, and then the backend's.
func join(hub, backend *stream, out func(notification) error) error {
	runs, err := overlap(hub, backend)
	if err != nil {
		return err
	}
	err = hub.each(func(n notification) error {
		if runs[0].length == 0 {
			runs = runs[1:]
		}
		if runs[0].length--; runs[0].both {
			return nil
		}
		return out(n)
	})
	if err != nil {
		return err
	}
	return backend.each(out)
}
