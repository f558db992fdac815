package session

import (
	"bytes"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A session of its own has made all the plans of a steady statement when that first succeeds, and keeps them whatever
// namesake comes. So from then on any younger plans serve the client, whoever has made them. See journal/steady-plans.md.

// debuts is when a client's steady statements have succeeded on plans of its own.
type debuts struct {
	profile
	at map[*plain.Verdict]plain.Moment
}

const maxDebuts = 64

// plansAsUsual reports whether the transaction has only the settings of the client's profile.
func (s *session) plansAsUsual() bool {
	return s.link.sharing == shared && s.holds == 0 && !slices.ContainsFunc(s.link.reach.Locals, shapesPlans)
}

// debutOf returns when a statement had its debut. That is zero if a session of its own may have to plan anew, as after ANALYZE.
func (s *session) debutOf(v *plain.Verdict) plain.Moment {
	d := &s.calls.debuts
	if d.profile != s.profile() || !s.plansAsUsual() {
		*d = debuts{profile: s.profile()}
	}
	if at := d.at[v]; at > max(s.catalog.lastChange(), plain.Moment(s.catalog.moved.Load())) {
		return at
	}
	return 0
}

// noteSteady takes the tag of a steady statement.
func (s *session) noteSteady(v *plain.Verdict, tag []byte) {
	if s.debutOf(v) != 0 || !s.plansAsUsual() || s.link.plans.maker != s.pid || bytes.HasSuffix(tag, []byte(" 0\x00")) {
		return
	}
	d := &s.calls.debuts
	if d.at == nil || len(d.at) == maxDebuts {
		d.at = map[*plain.Verdict]plain.Moment{}
	}
	d.at[v] = plain.Now()
}

// noteMove takes a moment by which a backend has heard of a change that may have ended plans.
func (d *database) noteMove(at plain.Moment) {
	for old := d.moved.Load(); old < int64(at) && !d.moved.CompareAndSwap(old, int64(at)); {
		old = d.moved.Load()
	}
}
