package share

import (
	"math"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
)

// nobodys is the Serial of a copy that is no statement's own.
const nobodys = math.MaxUint64

// isBare reports whether the latest statement needs no look.
func (s *Sharer) isBare(st *prepared.Statement) bool {
	p := &s.step
	return p.shares && (!p.held.Relations || p.scope.role == "" && (p.lone || !p.held.Searches)) && st.IsBare(p.verdict, p.dialect)
}

// keyOf returns that of a statement's copy. A plan holds the rights of its role, so each local one has copies of its own.
func (s *Sharer) keyOf(st *prepared.Statement) []byte {
	p := &s.step
	if !p.scope.moved || !st.Summary.Plannable || !p.held.Relations && s.isBare(st) {
		return st.SQL
	}
	s.key = append(append(append(append(append(s.key[:0], st.SQL...), 0), p.scope.role...), 0), p.scope.path...)
	return s.key
}

// Find returns a copy to which the statement that has just been admitted may be bound, or nil.
func (s *Sharer) Find(st *prepared.Statement) *residue.Copy {
	key := s.keyOf(st)
	k := s.Residue.Copies()[string(key)]
	switch {
	case !k.Holds(string(key)):
		return nil
	case !st.Summary.Plannable: // a BEGIN or the like names nothing, and serves all
		return k
	case k.Serial == st.Kept:
		if k.Desc != nil && (k.Profile != s.step.profile || !s.mayOffer(st)) { // the server may analyse it again now
			k.Desc = nil
		}
	case !s.borrows(k, st):
		return nil
	}
	s.step.copy, k.Used, k.Blank = k, plain.Now(), false
	return k
}

// borrows reports whether another statement's copy serves this one.
func (s *Sharer) borrows(k *residue.Copy, st *prepared.Statement) bool {
	p := &s.step
	// A description does not show a column's collation, whose change since the copy's last use would fail it.
	if !p.shares || k.Desc == nil || k.Profile != p.profile || !isAlike(k.Desc, st.Desc) || k.Used < st.At && len(st.Desc.Fields) > 0 || st.Freeze != prepared.NoTime {
		return false
	}
	if k.At <= p.client.Discarded && !k.Blank {
		return false
	}
	if k.At > s.Check.ChangedAt() && s.isBare(st) {
		s.Counters.Bare.Inc()
		k.Serial, st.Kept = nobodys, 0
		return true
	}
	if k.Blank {
		s.renew(k, st, false)
		return true
	}
	if !s.mayArm(k.At) {
		return false
	}
	s.arm(k.At)
	st.Kept = s.Serials.Add(1) // once that has passed, it is as good as a new one
	k.Serial = st.Kept
	return true
}

func isAlike(a, b *merge.Description) bool {
	return a == b || slices.Equal(a.Params, b.Params) && prepared.SameResult(a.Fields, b.Fields)
}

// mayOffer reports whether others may have what the server makes of the statement now.
func (s *Sharer) mayOffer(st *prepared.Statement) bool {
	return s.step.shares && st.Freeze == prepared.NoTime && (s.isBare(st) || s.confirmsRole())
}

// Place returns a copy that the caller must parse for the statement. The backend keeps most at a time.
func (s *Sharer) Place(st *prepared.Statement, most int, starred bool) *residue.Copy {
	k := s.Residue.PlaceCopy(string(s.keyOf(st)), most, relay.OwnName)
	s.renew(k, st, starred)
	return k
}

// renew makes a copy the statement's own, as one that is about to find its names.
func (s *Sharer) renew(k *residue.Copy, st *prepared.Statement, starred bool) {
	now := plain.Now()
	st.Kept = s.Serials.Add(1)
	*k = residue.Copy{Key: k.Key, Name: k.Name, Serial: st.Kept, Starred: starred, Profile: s.step.profile, At: now, Used: now}
	if s.step.copy = k; !starred && s.mayOffer(st) {
		if k.Desc = st.Desc; !s.isBare(st) {
			s.learnTypes()
		}
	}
}

// Discard takes back such a copy.
func (s *Sharer) Discard(k *residue.Copy) { k.Serial, s.step.copy = 0, nil }
