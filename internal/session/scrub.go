package session

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/hint"
	"pgcarpool/internal/session/lease"
	"pgcarpool/internal/upstream/backend"
)

// giveBack takes a backend whose client has its answer through the rest of its phases: to the pool, to a pin, or to
// its closing. It returns an error only if state is lost, and the session must end.
func (s *session) giveBack() error {
	for l := s.link; l != nil && s.lease.Phase() != lease.Pinned; l = s.link {
		if s.lease.Phase() == lease.Saving { // also ahead of a closing, which would take what the hint has missed
			s.queueScrub(s.testAfterSaving())
			l.sync(op{hidden: true, asked: true})
		}
		_ = s.exchange() // only the scrub is left, so losing the backend now loses no outcome
		switch proof, ok := s.lease.Proof(); {
		case ok:
			s.finishScrub()
			s.release(proof)
		case l.thorough && !s.lease.Refused(), s.lease.Progress() == lease.Misplaced,
			l.saved && l.broken != nil && !l.tripped() && s.hintHeld():
			s.discard()
		default:
			if err := s.save(); err != nil {
				return err
			}
		}
	}
	return nil
}

// test returns what the backend must be like if the hint has told of all that the client has left.
func (s *session) test() lease.Test {
	l := s.link
	value := func(name, otherwise string) string {
		if value, set := s.settings.Get(name); set {
			return backend.RoleName(value)
		}
		return otherwise
	}
	l.hadTemporary = l.hadTemporary || l.reach.Effects.Has(classify.Creates) && s.lease.Phase() != lease.Saving // which has looked
	l.absent.names = slices.DeleteFunc(l.absent.names, s.knows)
	l.testedAt = hint.Now()
	l.verifying = l.reach.Doubted(&l.signs, l.testedAt)
	return lease.Test{
		Role: value(roleSetting, l.defaultRole), User: value(userSetting, s.client.Login.User), Path: value(searchPath, l.defaultPath),
		Given: s.given, Made: s.settings, Absent: l.absent.names,
		Temporary: l.hadTemporary, Reach: &l.reach, Verify: l.verifying,
		Casts: l.signs.Casts, SeesCasts: l.reach.Size() > 0 && time.Since(s.forbidden) >= forbiddenFor,
	}
}

// testAfterSaving returns nil if everything has been read, so that nothing rests on the hint.
func (s *session) testAfterSaving() *lease.Test {
	l := s.link
	if l.thorough {
		return nil
	}
	if !l.earlier.Empty() { // no test has followed the statements of a pin
		s.catalog.Widen(&l.earlier, s.path, &l.reach)
	}
	test := s.test()
	return &test
}

// queueScrub queues all of a scrub but its Sync.
func (s *session) queueScrub(test *lease.Test) {
	l := s.link
	if l.answer = (answer{}); !l.probing {
		l.undefer()
	}
	s.statements.Leave()
	s.lease.Scrub(test, s.pooledSettings(), scrubber{l})
}

// scrubber is a lease.Sender.
type scrubber struct{ l *link }

func (to scrubber) Send(sql string, args ...string) {
	to.l.execute(sql, op{hidden: true, asked: true, scrubs: true}, args...)
}

// pooledSettings is what the backend is given again, for the next client that has the same. It is about to idle, so
// the client's idle-session timeout is lifted.
func (s *session) pooledSettings() backend.Settings {
	if s.idleTimeout > 0 {
		return s.settings.With(idleTimeout, "0")
	}
	return s.settings
}

// finishScrub takes the answers of a confirmed scrub.
func (s *session) finishScrub() {
	l := s.link
	if !l.thorough {
		signs := 0
		for _, text := range slices.Concat(l.answer.rows...) {
			if shown, ok := strings.CutPrefix(text, lease.Signed); ok {
				var number string
				number, l.signs.Casts, _ = strings.Cut(shown, " ")
				signs, _ = strconv.Atoi(number)
			}
		}
		l.signs.Note(hint.Scope(signs))
		l.reach.Verified(l.verifying, l.testedAt)
	}
	s.finishSequenceProbe()
	l.conn.Adopt(s.pooledSettings())
}
