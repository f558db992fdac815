package lease

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// server stands in for a backend. It is dirty from a client's message until a later check has passed, or all of a scrub has run.
type server struct {
	t      *testing.T
	dirty  bool
	queued int
}

func (s *server) Send(string, ...string)             { s.queued++ }
func (s *server) Discard()                           {}
func (s *server) Rest()                              {}
func (s *server) Irreplaceable(context.Context) bool { return false }
func (s *server) Rouse(context.Context) error        { return nil }
func (s *server) PinWait(context.Context) error      { return nil }
func (s *server) StandAlone()                        {}
func (s *server) PinPastCap()                        {}
func (s *server) Unpin()                             {}

func (s *server) Release() {
	if s.dirty {
		s.t.Fatal("a dirty backend has gone back to the pool")
	}
}

// answer runs the queued scrub, or a part of it.
func (s *server) answer(l *Lease, random *rand.Rand) {
	done, status := s.queued, byte(wire.TxIdle)
	switch random.IntN(6) {
	case 0: // one statement fails
		done = random.IntN(s.queued)
	case 1: // all are skipped
		done = -1
	case 2:
		status = wire.TxOpen
	}
	for range done {
		l.Observe(wire.MsgBindComplete, nil)
		l.Observe(wire.MsgCommandComplete, nil)
	}
	if 0 <= done && done < s.queued {
		l.Observe(wire.MsgErrorResponse, nil)
	}
	l.Observe(wire.MsgReadyForQuery, []byte{status})
	s.dirty, s.queued = done != s.queued || status != wire.TxIdle, 0
}

// Calls come in any order here, as a buggy session might make them, and with any proof that it has ever had.
func TestOnlyAScrubbedBackendIsReleased(t *testing.T) {
	random, released := rand.New(rand.NewPCG(1, 2)), 0
	var l Lease
	var proofs []Proof
	s := &server{t: t}
	for range 200_000 {
		func() {
			defer func() { _ = recover() }() // a call that the phase forbids
			switch random.IntN(10) {
			case 0:
				next := &server{t: t, dirty: true}
				l.Attach(next, false)
				s = next
			case 1:
				l.Run()
				s.dirty, s.queued = true, 0
			case 2:
				l.Save()
			case 3:
				l.Keep()
			case 4:
				if s.queued == 0 {
					l.Scrub(Depth(random.IntN(2)), settings.Set{}, s)
				}
			case 5:
				if s.queued > 0 {
					s.answer(&l, random)
				}
			case 6:
				proof, _ := l.Proof()
				proofs = append(proofs[max(0, len(proofs)-2):], proof)
			case 7:
				l.Release(proofs[random.IntN(len(proofs))])
				released++
			case 8:
				l.Close()
			case 9:
				l.Pass()
				s.dirty = false
			}
		}()
	}
	if released == 0 {
		t.Error("no backend was released")
	}
}
