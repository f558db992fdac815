package schema

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
)

// Reader is one client's view of its database.
type Reader struct {
	*Database
	set       *Set
	lookUps   Counter
	forbidden time.Time // when the server last refused to show it the definitions
}

// Counter counts look-ups.
type Counter interface{ Inc() }

// Reader joins a database for a client. Leave must follow.
func (s *Set) Reader(name string, lookUps Counter) Reader {
	return Reader{Database: s.Join(name), set: s, lookUps: lookUps}
}

// ForbiddenFor is how long nobody asks again for what the server has refused to show.
const ForbiddenFor = time.Minute

// IsForbidden reports whether the server has lately refused that to this client.
func (r *Reader) IsForbidden() bool {
	return !r.forbidden.IsZero() && time.Since(r.forbidden) < ForbiddenFor
}

// IsDenial reports whether an error is for want of a right or an object.
func IsDenial(err error) bool {
	e, refused := wire.Refusal(err)
	return refused && e.Class() == "42"
}

// Prove gives the verdict on a statement, as far as the definitions are known.
func (r *Reader) Prove(claim *plain.Statement, params [][]byte, path func() []string) *plain.Verdict {
	v := r.Database.Prove(claim, params, path)
	if r.IsForbidden() && reach.RestsOnDefinitions(v) {
		return reach.Closed(v)
	}
	return v
}

// maxRides is how often a look-up goes with another session's before it waits for a turn of its own.
const maxRides = 4

// Refresh replaces verdicts by ones whose definitions have been verified since a moment. After an error they say nothing.
func (r *Reader) Refresh(ask catalog.Ask, since plain.Moment, verdicts []*plain.Verdict) (changed bool, err error) {
	due := func(v *plain.Verdict) bool { return v.Verified() <= since }
	if !slices.ContainsFunc(verdicts, due) {
		return false, nil
	}
	for rides := 0; !r.IsForbidden(); rides++ {
		others, end := r.turns.take(plain.Want{Since: since, Verdicts: verdicts}, rides < maxRides)
		if end == nil { // another session has asked for it
			if changed, settled := r.Settle(since, verdicts); settled {
				return changed, nil
			}
			continue
		}
		if changed, err = r.read(ask, since, verdicts, others, end); !IsDenial(err) {
			return changed, err
		}
		r.forbidden = time.Now()
	}
	verdicts[0] = reach.Closed(verdicts[0])
	return false, nil
}

// read is a turn.
func (r *Reader) read(ask catalog.Ask, since plain.Moment, verdicts []*plain.Verdict, others []plain.Want, end func()) (changed bool, err error) {
	defer end()
	before, asked := r.Size(), false
	counted := func(sql string, args ...string) ([][]string, error) {
		if !asked {
			asked = true
			r.lookUps.Inc()
		}
		return ask(sql, args...)
	}
	if changed, err = r.Database.Refresh(counted, since, verdicts, others...); r.Size() > before {
		r.set.Trim(r.Database)
	}
	return changed, err
}
