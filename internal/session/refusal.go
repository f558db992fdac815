package session

import (
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/prepared"
)

// A server never refuses a valid BEGIN or SET, so clients send further statements without waiting for the answer. When the
// proxy refuses one, for want of a backend, those must not run as if it had never been asked.

// intent is what a request that came outside a transaction would do to the statements that follow it.
type intent struct {
	refused  bool
	opens    bool // it leaves a transaction open
	sets     bool // it changes a setting or the role
	prepares bool // it may leave something else that they rely on, such as a lock or a temporary table
}

// noteIntent takes each message for as long as the proxy could refuse its request, or has.
func (s *session) noteIntent(typ byte, body []byte) {
	if s.between() {
		s.intent = intent{}
	}
	if s.tx != wire.TxIdle || !s.intent.refused && (s.skipping || s.link != nil && s.link.bound) {
		return
	}
	n := s.needOf(typ, body)
	if s.skipping {
		s.queryNoted = false
	}
	if n.first != nil {
		s.addIntent(n.first, n.params)
	}
}

func (s *session) addIntent(st *prepared.Statement, params [][]byte) {
	i, summary := &s.intent, s.summaryOf(st)
	i.opens = summary.Opens || i.opens && !summary.Has(classify.Commit, classify.Rollback)
	i.sets = i.sets || len(summary.Settings) > 0 || summary.Effects.Has(classify.AnySetting)
	for _, p := range summary.SettingParams {
		i.sets = i.sets || !p.Local
	}
	r := s.resolve(st, params)
	i.prepares = i.prepares || r.Unread || len(r.Settings) > 0 || r.Effects.Has(classify.Lasting|classify.Creates)
}

// turnAway refuses a request that has not reached the server.
func (s *session) turnAway(e *wire.Error, whole bool) error {
	s.intent.refused = s.tx == wire.TxIdle
	return s.refuse(e, whole)
}

// refuse fails a request that has certainly stored nothing. If its end has yet to come, the rest is skipped.
func (s *session) refuse(e *wire.Error, whole bool) error {
	if s.stoppedByKill(e) {
		return errKilled()
	}
	if s.queryNoted = false; e != nil && e.Fatal() {
		s.midPipeline = !whole
		return s.tellLoss(e.WithSeverity("ERROR"), s.tx != wire.TxIdle)
	} else if e != nil {
		s.out = e.Append(s.out)
	}
	if whole {
		return s.endUnsent()
	}
	s.midPipeline, s.skipping = false, true
	return s.sendReplies()
}

// endUnsent ends a request that has not reached the server. If it was refused, the transaction that it would have opened
// has failed. What else it would have left cannot be made up for, so the session ends.
func (s *session) endUnsent() error {
	i := s.intent
	if s.intent = (intent{}); !i.refused {
		return s.ready()
	}
	ends := i.sets || i.opens && s.link != nil
	if !ends && i.prepares && !i.opens { // a client that waits for the answer may try again
		var err error
		if ends, err = s.awaitMore(0, false); err != nil {
			return err
		}
	}
	if ends {
		s.m.log.Warn("ending a session whose later statements could rely on a refused one", "client", s.client.Raw.RemoteAddr())
		s.m.metrics.ended.stateLost.Inc()
		s.midPipeline = false
		return s.tellLoss(nil, i.opens)
	}
	if i.opens {
		s.failBegun()
	}
	return s.ready()
}
