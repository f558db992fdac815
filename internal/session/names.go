package session

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/plain"
)

// A client's own backend would look up a name when a function first reaches it, which may be at any call. So another
// client's plans serve a statement only if the server shows, once that has arrived, that no name has a new meaning.

// naming is what a backend's answers to lease.Names have shown.
type naming struct {
	quietSince plain.Moment // no name has changed between then and the last answer
	stamp      string
	types      map[string]string // the OID of each name, as all its plans have it
	answered   bool              // the last proved something
	under      profile
	refusedAt  time.Time
}

// lull is a span in which no name of a database has changed, types aside. By it one backend's answer serves all.
type lull struct {
	mu          sync.Mutex
	from, until plain.Moment
}

func (q *lull) add(from, until plain.Moment) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if from > q.until {
		q.from, q.until = from, until
	} else if until >= q.from {
		q.from, q.until = min(q.from, from), max(q.until, until)
	}
}

func (q *lull) covers(from, until plain.Moment) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.from <= from && until <= q.until
}

// maxLooks is how many round trips a transaction spends on keeping the plans. Then it is cheaper to make its own.
const maxLooks = 4

// namesHold reports whether a statement would find the same objects as the backend's plans have.
func (s *session) namesHold(v *plain.Verdict, idle, early bool) (bool, error) {
	l, r := s.link, &s.link.reach
	types, enough := v.TypeNames()
	switch {
	case !enough, !idle && s.midPipeline && !s.executeFollows():
		return false, nil
	case !idle && !l.bound && r.vetted == v:
		return true, nil
	case idle && len(types) == 0 && s.canLook() && s.catalog.lull.covers(l.plans.heard, s.leasedAt):
	case !idle && (early || !s.canLook() || r.looks == maxLooks):
		return false, nil
	default:
		r.looks++
		if quiet, err := s.lookAtNames(types, idle); !quiet {
			return false, err
		}
	}
	r.vetted = v
	return true, nil
}

// canLook reports whether the backend has answered under the client's settings, so that a look would not fail its transaction.
func (s *session) canLook() bool { return s.link.naming.answered && s.link.naming.under == s.profile() }

// executeFollows reports whether the client has sent the Execute that runs what it binds.
func (s *session) executeFollows() bool {
	for typ, _, rest, whole := wire.Cut(s.in.Buffered()); whole && typ != wire.MsgSync; typ, _, rest, whole = wire.Cut(rest) {
		if typ == wire.MsgExecute {
			return true
		}
	}
	return false
}

// lookAtNames reports whether none has changed since the backend's last look. Otherwise its plans expire.
func (s *session) lookAtNames(types []string, idle bool) (quiet bool, err error) {
	l, w, sent := s.link, &s.link.naming, plain.Now()
	row, err := s.askForNames(types, idle)
	if w.answered, w.under = len(row) > 0 && row[lease.StampColumn] != "", s.profile(); w.answered {
		quiet = row[lease.QuietColumn] == "t" && row[lease.StampColumn] == w.stamp
		w.stamp = row[lease.StampColumn]
		quiet = w.takeTypes(types, strings.Split(row[lease.TypesColumn], ",")) && quiet
	}
	if quiet {
		l.plans.heard = sent
		s.catalog.lull.add(w.quietSince, sent)
	} else {
		w.quietSince = plain.Now()
		l.plans.expire()
	}
	return quiet, err
}

// takeTypes reports whether the names stand for what they did.
func (w *naming) takeTypes(names, oids []string) bool {
	if slices.EqualFunc(names, oids[:len(names)], func(name, oid string) bool { return w.types[name] == oid }) {
		return true
	} else if w.types == nil || len(w.types) > maxTypes {
		w.types = map[string]string{}
	}
	for i, name := range names {
		w.types[name] = oids[i]
	}
	return false
}

// askForNames returns the row of lease.Names, if it gets one. Unless the backend is idle, a failure is the client's too.
func (s *session) askForNames(types []string, idle bool) (row []string, err error) {
	l, own := s.link, op{hidden: true, asked: true}
	if time.Since(l.naming.refusedAt) < forbiddenFor || !idle && s.tx == wire.TxIdle && !l.bound { // the statement may need a transaction of its own
		return nil, nil
	}
	var rows [][]string
	args := []string{strconv.FormatBool(idle), "{" + strings.Join(types, ",") + "}"}
	if idle {
		l.undefer()
		l.executeOwn(lease.Names, own, args...)
		l.sync(own)
		if rows, err = s.takeAnswer(); isDenial(err) {
			l.naming.refusedAt = time.Now()
		}
		if l.broken == nil {
			err = nil
		}
	} else if err = s.catchUp(); err == nil && !s.skipping {
		l.bindAndExecute(ownName, l.prepareOwn(lease.Names, own), own, args)
		l.close(wire.KindPortal, ownName, op{hidden: true})
		rows, err = s.takeAnswerAhead()
	}
	return slices.Concat(rows...), err
}
