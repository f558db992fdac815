package session

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// A client's own backend would read a %TYPE when it first reaches the function, which may be at any call. So what another
// client has compiled serves a statement only if the server shows, once that has arrived, that no relation has changed.

// naming is what a backend's answers to lease.Names have shown.
type naming struct {
	quietSince plain.Moment // no relation has changed between then and the last answer
	refusedAt  time.Time
}

func (l *link) mayLook() bool { return time.Since(l.counts.naming.refusedAt) >= forbiddenFor }

// lookAtNames asks an idle backend whether a relation has changed since its last look, and returns its reads of all else.
// A loss shows at the next exchange.
func (s *session) lookAtNames() (others lease.Reads) {
	l, own, sent := s.link, relay.Asked(), plain.Now()
	if !l.mayLook() {
		return s.takeLook(nil, nil, sent)
	}
	l.Undefer()
	l.executeOwn(lease.Names, own)
	l.Sync(own)
	rows, err := s.takeAnswer()
	return s.takeLook(rows, err, sent)
}

// takeLook takes the row of lease.Names, or else why there is none.
func (s *session) takeLook(rows [][]string, err error, sent plain.Moment) (others lease.Reads) {
	w := &s.link.counts.naming
	if len(rows) == 0 {
		if w.quietSince = plain.Now(); isDenial(err) {
			w.refusedAt = time.Now()
		}
		return ""
	}
	if rows[0][0] == "t" && w.quietSince != 0 { // a converted backend may have been asked before
		s.catalog.NoteQuiet(w.quietSince, sent)
	} else {
		w.quietSince = plain.Now()
	}
	return lease.Reads(rows[0][1])
}

// explainReads is for an idle backend that has read definitions since its mark. Mostly it has only met an object
// for the first time, or again after an ANALYZE, and none has changed since before the transaction.
func (s *session) explainReads() {
	l := s.link
	if others := s.lookAtNames(); others != "" && l.counts.naming.quietSince < l.work.began && (others == l.counts.others || s.stampsHold(others)) {
		l.counts.rereadAt = l.counts.naming.quietSince
	} else {
		l.counts.movedAt = plain.Now()
	}
	if l.counts.naming.quietSince > l.work.began {
		s.catalog.NoteSurprise(l.counts.naming.quietSince)
	}
}

// stampsHold reports whether the backend's other reads are of schemas, functions, types and domains' checks, and none of those has changed since movedAt.
// If not, the caller must advance that.
func (s *session) stampsHold(others lease.Reads) bool {
	l, own := s.link, relay.Asked()
	args := lease.StampArgs(l.counts.others, others, 0)
	if args != nil && lease.NeedsWitnesses(args) {
		args = s.callWitnesses()
	}
	if args == nil {
		return false
	}
	l.Undefer()
	l.executeOwn(lease.Unhindered, own)
	l.executeOwn(lease.Stamp, own, args...)
	l.Sync(own)
	rows, _ := s.takeAnswer()
	return len(rows) > 0 && l.counts.stamps.Take(args, rows[0])
}

// callWitnesses has the backend read all domains of the transaction's proofs, and returns the arguments of lease.Stamp for its reads until then.
func (s *session) callWitnesses() []string {
	const most = 1024
	l := s.link
	var domains []uint32
	for _, v := range l.work.reach.verdicts {
		if v.Level != plain.Owner && !v.Kinds.Has(plain.Latent) {
			domains = append(domains, v.Domains...)
		}
	}
	slices.Sort(domains)
	if domains = slices.Compact(domains); len(domains) == 0 || len(domains) > most || !s.env.asciiSafe {
		return nil
	}
	const untimed = "SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = 10;"
	rows, err := s.ask(untimed + fmt.Sprintf(lease.WitnessesSQL, carry.OIDArray(domains)))
	if err != nil || len(rows) == 0 {
		return nil
	}
	witnesses, _ := strconv.Atoi(rows[0][0])
	if _, err := s.ask(untimed + rows[0][1]); err != nil {
		return nil
	}
	if others := s.lookAtNames(); others != "" && l.counts.naming.quietSince < l.work.began {
		return lease.StampArgs(l.counts.others, others, witnesses)
	}
	return nil
}

// verifyLate verifies a transaction's proofs after its end, where only relations are in doubt. That counts if none has
// changed from before the transaction until now, since nothing can then have come and gone.
func (s *session) verifyLate() bool {
	l := s.link
	quiet := l.counts.naming.quietSince
	if quiet >= l.work.began {
		return false
	}
	if _, err := s.refresh(s.askCatalog, quiet, slices.Clone(l.work.reach.verdicts)); err != nil || !l.verifiedSince(quiet) {
		return false
	}
	s.lookAtNames()
	return l.counts.naming.quietSince == quiet
}
