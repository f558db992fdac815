package session

import (
	"slices"
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// Every Parse of a client's reaches the server, which fixes its types. In later transactions the client's Bind goes to a
// copy that the backend keeps for all clients, under a name of the proxy's.

// keptCopy is such a statement.
type keptCopy struct {
	name []byte
	profile
	desc   *merge.Description
	parsed plain.Moment
}

// maxKept is the longest text that a backend keeps.
const maxKept = 32 << 10

// serves reports whether a copy means what a client's statement does. An older one may have found another table by the same name.
func (k *keptCopy) serves(st *prepared.Statement, want profile) bool {
	return k != nil && k.profile == want && k.parsed >= st.Used &&
		(k.desc == st.Desc || slices.Equal(k.desc.Params, st.Desc.Params) && prepared.SameResult(k.desc.Fields, st.Desc.Fields))
}

// oldestCopy returns the moment before which a copy is not trusted to have met all namesakes. Another client may have had it planned
// anew just ahead of one, where a session of the client's own would do so only now. See journal/kept-names.md.
func (s *session) oldestCopy() plain.Moment {
	return max(s.link.naming.quietSince, s.catalog.lastChange(), plain.Now()-planLife)
}

// mayKeep reports whether the current Bind, of a statement that has been admitted, may go to a kept copy.
func (s *session) mayKeep(st *prepared.Statement) bool {
	if st == nil {
		return false
	}
	l, verb := s.link, st.Summary.Only()
	controls := (verb == classify.Begin || verb == classify.Commit || verb == classify.Rollback) && len(st.Declared) == 0
	if controls && st.Desc == nil {
		st.Desc = noResult
	}
	return st.Desc != nil && (st.Summary.Plannable || controls) && len(st.SQL) <= maxKept && s.m.cfg.BackendStatements > 0 &&
		l.sharing == shared && s.tx != wire.TxFailed && len(s.bind.Params) == len(st.Desc.Params) && // or the server's error would have the name
		!st.Native && !s.isDated(st) && !s.isRewritten(st) && s.copyOf(s.bind.Statement, st) == prepared.Absent
}

// provideForBind is provide, but returns the name to bind. The caller must check s.skipping.
func (s *session) provideForBind(name []byte, st *prepared.Statement) ([]byte, error) {
	l := s.link
	if !s.mayKeep(st) {
		return name, s.provide(name, st)
	}
	if st.Used == 0 {
		st.Used = plain.Now()
	}
	want := s.profile() // with no roles, since the client's own Parse has shown its right to the schemas
	k := l.kept[string(st.SQL)]
	if k.serves(st, want) && k.parsed >= s.oldestCopy() {
		return k.name, nil
	}
	if len(l.send)+len(st.SQL) > maxAhead && l.awaitsRows() {
		if err := s.catchUp(); err != nil || s.skipping {
			return nil, err
		}
	}
	k = s.placeCopy(st, want)
	if len(st.Desc.Fields) == 0 {
		return k.name, nil
	}
	// DDL may have changed the result since the client's Parse, which must be known before the statement runs.
	l.describe(wire.KindStatement, k.name, op{hidden: true, learns: true, undone: func() { k.parsed = 0 }})
	if err := s.catchUp(); err != nil || s.skipping || prepared.SameResult(st.Desc.Fields, l.answer.fields) {
		return k.name, err
	}
	k.parsed = 0
	return name, s.provide(name, st)
}

// placeCopy parses a copy in place of any of the same text, or of some other if the backend has as many as it may.
func (s *session) placeCopy(st *prepared.Statement, want profile) *keptCopy {
	l, text := s.link, string(st.SQL)
	if l.kept == nil {
		l.kept = map[string]*keptCopy{}
	}
	k := l.kept[text]
	for other := range l.kept { // in no order
		if k != nil || len(l.kept) < s.m.cfg.BackendStatements {
			break
		}
		k = l.kept[other]
		delete(l.kept, other)
	}
	if k == nil {
		k = &keptCopy{name: []byte(string(ownName) + "_" + strconv.Itoa(len(l.kept)))}
	}
	k.profile, k.desc, k.parsed, l.kept[text] = want, st.Desc, plain.Now(), k
	l.close(wire.KindStatement, k.name, op{hidden: true})
	l.send = wire.AppendParse(l.send, k.name, st.SQL, st.Desc.Params)
	l.push(op{typ: wire.MsgParse, hidden: true, copies: st, shift: int32(st.Offset), undone: func() { k.parsed = 0 }})
	return k
}
