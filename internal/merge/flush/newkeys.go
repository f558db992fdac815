package flush

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// A conflict clause does nothing to a row whose key is new, so such a row can be copied. The prelude claims and probes for
// the keys, and the rows whose keys it finds follow the COPY, with their clause. If a copied key was not new after all,
// the index refuses it and the flush rolls back. So what follows only decides the cost.

// newKeys is a shape's account of whether that pays. It is safe for concurrent use.
type newKeys struct {
	credit     atomic.Int64 // each copied row earns one
	losses     atomic.Int32 // how often that has been spent since it was last full
	unbroken   atomic.Int64 // rows that have been copied since a key was last found
	clauseTill atomic.Int64 // no row is copied until the shape has sent so many
	// Nor is one in this second of Unix time. A node that copies nothing claims nothing, and so makes
	// the others' COPYs fail. They would keep each other from copying unless all tried again together.
	clauseSecond atomic.Int64
}

const (
	// What a row costs that is probed for in vain, and one that is sent again.
	foundCost, resentCost = 3, 8
	minCredit, maxCredit  = -1000, 8000
	maxLosses             = 6
)

// earn reports whether the account is spent. It then starts afresh.
func (k *newKeys) earn(credit int) (spent bool) {
	total := k.credit.Add(int64(credit))
	if total > maxCredit {
		k.credit.Store(maxCredit)
		k.losses.Store(0)
	} else if total < minCredit {
		k.credit.Store(0)
		k.losses.Store(min(k.losses.Load()+1, maxLosses))
	}
	return total < minCredit
}

// pause returns for how many rows a spent account copies none. It grows, since each trial meets the keys of nodes that claim none.
func (k *newKeys) pause() int64 { return guardRows / 2 << k.losses.Load() }

// mayProbe reports whether chooseProbe is likely to choose one.
func (k *newKeys) mayProbe(s *Shape) bool {
	return s.Plan.Copy != nil && s.Guards.rows.Load() >= k.clauseTill.Load() && k.unbroken.Load() < guardRows
}

// chooseProbe decides whether rows with a conflict clause are copied, and whether a probe comes first.
func (s *shaped) chooseProbe(job *Job) {
	switch k := &s.newKeys; {
	case s.Guards.rows.Load() < k.clauseTill.Load(), time.Now().Unix() == k.clauseSecond.Load(),
		s.copyable < foundCost*(s.rows-s.copyable), s.Guards.isSuspended(plan.GuardKeys, job.Now):
		s.copyable = 0
	case k.unbroken.Load() < guardRows:
		s.early |= plan.GuardKeys
	}
}

// leaveRepeatsToClause lets only the first row of a key be copied.
func (p *program) leaveRepeatsToClause() {
	clear(p.seen)
	for _, r := range p.rows {
		of := r.Form.Shape.Plan
		for _, key := range r.Keys {
			if key == 0 || of.Conflict == plan.NoClause {
				continue
			}
			if _, repeated := p.seen[key]; !repeated {
				p.seen[key] = struct{}{}
			} else if of.OncePerKey {
				r.Fate = TurnedAway
			} else {
				r.uncopy()
			}
		}
	}
}

// judgeProbes counts what the probes have left to be copied.
func (p *program) judgeProbes() {
	for i := range p.shapes {
		s, copied := &p.shapes[i], 0
		if !s.copiesNewKeys() {
			continue
		}
		for _, piece := range p.pieces {
			if piece.encoding == Copy && p.rows[piece.first].Form.Shape == s.Shape {
				copied += piece.end - piece.first
			}
		}
		if s.newKeys.earn(copied - foundCost*s.found) {
			s.newKeys.clauseTill.Store(s.Guards.rows.Load() + s.newKeys.pause())
		}
		if s.found > 0 {
			s.newKeys.unbroken.Store(0)
		} else {
			s.newKeys.unbroken.Add(int64(copied))
		}
	}
}

func (s shaped) copiesNewKeys() bool { return s.copyable > 0 && s.Plan.Conflict != plan.NoClause }

// copiedOldKey notes that a COPY has met a key, which the clause might have dealt with.
func (s *shaped) copiedOldKey() {
	if s.newKeys.unbroken.Store(0); s.early&plan.GuardKeys != 0 { // another probe might miss it too
		s.newKeys.clauseTill.Store(s.Guards.rows.Load() + int64(s.rows) + 1)
	}
	if s.newKeys.earn(-resentCost * s.rows) {
		s.newKeys.clauseSecond.Store(time.Now().Unix())
	}
}

// twinsAgree reports whether each value that SET would assign is the one that the row inserts.
func (r *Row) twinsAgree() bool {
	for _, twins := range r.Form.Shape.Plan.Copy.Twins {
		a, b := r.Cells[twins[0]], r.Cells[twins[1]]
		if (a.Bytes == nil) != (b.Bytes == nil) || a.Format != b.Format || !bytes.Equal(a.Bytes, b.Bytes) {
			return false
		}
	}
	return true
}
