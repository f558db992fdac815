package session

import (
	"crypto/sha256"
	"strconv"
	"sync/atomic"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/reach"
	"pgcarpool/internal/wire"
)

// link is the sessions' side of one backend. It belongs to whichever session has the lease, and its buffers
// are therefore as many as the backends, not as the clients.
type link struct {
	conn *backend.Conn

	// The statements prepared on the backend.
	cache    map[cacheKey]*prepared
	capacity int
	clock    uint64      // counts uses, and numbers names
	retired  []*prepared // still to be closed
	unnamed  *statement  // what the unnamed statement is, if that is known

	watch        reach.Watch
	hadTemporary bool // the backend has had temporary tables, which fixes its temp_buffers
	stained      bool // the backend may have settings that no probe has found
	drawn        bool // the backend may remember the values of sequences

	// The messages under way.
	send     []byte
	ops      []op
	head     int      // ops[head] is the next to be answered
	unsynced bool     // messages have been answered that no Sync has followed
	names    []byte   // backs the ops' names
	reported []string // parameters of which the server has sent a new value
	answer   answer   // to the session's own query
	broken   error    // why the backend is lost
	spoiled  bool     // it works, but must not serve another lease

	transaction
}

// transaction is what the client's statements have done since the session last settled.
type transaction struct {
	footprint classify.Footprint
	reach     reach.Reach
	inFlight

	portal  *statement                   // of the unnamed portal
	portals map[classify.Name]*statement // named portals whose statements are followed
	lent    []classify.Name              // the client's own statement names that may exist on the backend
	lentAll bool                         // all of them were lent
	channel channelChanges

	untouched bool // the message being forwarded is the first of its transaction
	bound     bool // a portal has been made or a Query run
	failed    bool // a statement has failed
	ended     bool // a transaction has ended, and the lease went on
	mixed     bool // a Query has come inside a pipeline
	adjusted  bool // a statement may have changed how literals are read
	justReset bool // the last statement reset all settings

	replay       bool // this is a replay; its replies are held back until its outcome is certain
	doubtful     bool // and a value may be refused before it runs
	simple       bool // and the client sent it as a simple Query
	unreplicated bool // and its commit gave a warning

	faultCode string // the SQLSTATE of a replay's failure, unless that came before its Execute

	reading  *reach.Reading // of the catalog, when the first statement came
	listened bool           // the quiet probe has followed the last statement
	quiet    bool           // and found that the backend has read no definition
	unsure   bool           // a definition that nobody has read may have run
	probed   bool           // sequences have been probed

	unrestored bool // a setting given at login could not be put back, so no statement may follow
}

// inFlight is what the statements since the last ReadyForQuery may do.
type inFlight struct {
	admitted *statement // by the client's last message, Describes aside

	commits  bool
	closes   bool // end a transaction, one way or the other
	opens    bool // leave a new transaction open
	recovers bool // end the failed state of one
	copies   bool // ask for COPY data
	resets   bool // reset settings

	parsing parsingState // how far session.parsing has kept up with them
}

func (t *transaction) reset() {
	t.footprint.Reset()
	*t = transaction{footprint: t.footprint, reach: t.reach}
}

// prepared is a statement on a backend.
type prepared struct {
	name     []byte
	key      cacheKey
	lastUsed uint64
	link     atomic.Pointer[backend.Conn] // nil once retired. Statements that were here read it without the lease
}

type cacheKey struct {
	digest  digest
	parsing backend.Settings
}

// namePrefix starts the name of every statement that the proxy prepares for its clients.
const namePrefix = "pgcarpool_"

func linkOf(conn *backend.Conn, capacity int) *link {
	l, ok := conn.Local.(*link)
	if !ok {
		l = &link{conn: conn, cache: map[cacheKey]*prepared{}, capacity: capacity}
		conn.Local = l
	}
	return l
}

// newPrepared names a statement that is about to be parsed. Names are never used twice, so that a Parse or a
// Close that the server skips cannot leave one with the wrong text.
func (l *link) newPrepared() *prepared {
	l.clock++
	p := &prepared{name: strconv.AppendUint([]byte(namePrefix), l.clock, 10), lastUsed: l.clock}
	p.link.Store(l.conn)
	return p
}

// has reports whether p, which may be nil or from elsewhere, is on this backend, and counts that as a use.
func (l *link) has(p *prepared) bool {
	if p == nil || p.link.Load() != l.conn {
		return false
	}
	l.clock++
	p.lastUsed = l.clock
	return true
}

// store shares p with later leases, in place of its predecessor or else of the least recently used.
func (l *link) store(key cacheKey, p *prepared) {
	victim := l.cache[key]
	if victim == nil && len(l.cache) >= l.capacity {
		for _, other := range l.cache {
			if victim == nil || other.lastUsed < victim.lastUsed {
				victim = other
			}
		}
	}
	if victim != nil {
		l.retire(victim)
	}
	p.key, l.cache[key] = key, p
}

// forget drops a statement that the backend does not have.
func (l *link) forget(p *prepared) {
	p.link.Store(nil)
	if l.cache[p.key] == p {
		delete(l.cache, p.key)
	}
}

func (l *link) retire(p *prepared) {
	l.forget(p)
	l.retired = append(l.retired, p)
}

func (l *link) retireAll() {
	for _, p := range l.cache {
		l.retire(p)
	}
}

func (l *link) forgetAll() {
	for _, p := range l.cache {
		l.forget(p)
	}
}

// closeRetired rides on a Parse, which is the only thing that adds statements.
func (l *link) closeRetired() {
	for _, p := range l.retired {
		l.send = wire.AppendClose(l.send, wire.KindStatement, p.name)
		l.push(op{typ: wire.MsgClose, hidden: true, prepared: p})
	}
	l.retired = l.retired[:0]
}

// parse prepares text under a new name.
func (l *link) parse(sql []byte, params []uint32, o op) *prepared {
	l.closeRetired()
	o.typ, o.prepared = wire.MsgParse, l.newPrepared()
	l.send = wire.AppendParse(l.send, o.prepared.name, sql, params)
	l.push(o)
	return o.prepared
}

const ownPortal = namePrefix + "portal"

// run executes a statement of the proxy's own among the client's messages, and hides all but its failure. It has
// a portal of its own, since the client may yet execute the unnamed one.
func (l *link) run(sql string) { l.runAs(sql, op{hidden: true}) }

func (l *link) runAs(sql string, o op) {
	l.executeIn([]byte(ownPortal), sql, o)
	l.send = wire.AppendClose(l.send, wire.KindPortal, ownPortal)
	l.push(op{typ: wire.MsgClose, hidden: true})
}

// execute executes a statement of the proxy's own, where the client has no use for the unnamed portal.
func (l *link) execute(sql string, o op, args ...string) { l.executeIn(nil, sql, o, args...) }

func (l *link) executeIn(portal []byte, sql string, o op, args ...string) {
	sum := sha256.Sum256([]byte(sql))
	key := cacheKey{digest: digest(sum[:len(digest{})])}
	p := l.cache[key]
	if !l.has(p) {
		p = l.parse([]byte(sql), nil, o)
		l.store(key, p)
	}
	bind := wire.Bind{Portal: portal, Statement: p.name}
	for _, arg := range args {
		bind.Params = append(bind.Params, []byte(arg))
	}
	l.send = bind.Append(l.send)
	o.typ = wire.MsgBind
	l.push(o)
	l.send = wire.AppendExecute(l.send, portal, 0)
	o.typ = wire.MsgExecute
	l.push(o)
}

// fail makes the server fail at this point of the pipeline, and the client see e as the reason.
func (l *link) fail(e *wire.Error) {
	l.send = wire.AppendDescribe(l.send, wire.KindStatement, absentName)
	l.push(op{typ: wire.MsgDescribe, hidden: true, reason: e})
}

// absentName is a statement that no backend has.
const absentName = namePrefix + "0"

// op is a message that the server has yet to answer.
type op struct {
	typ       byte
	hidden    bool // the proxy's own: the client sees none of its replies, except an error
	asked     bool // nor that, which goes to link.answer with any rows
	lends     bool // it gives the backend a statement under the client's name
	listens   bool // the quiet probe
	learns    bool // a Describe that fills in its statement's description
	refreshes bool // its row is for session.parsing

	stmt     *statement
	prepared *prepared
	name     []byte      // the client's name for stmt, if this op changes what that stands for or may show it
	alias    []byte      // the backend's name for it
	portal   []byte      // of a Bind
	replaced *statement  // what the client's name, or that portal, stood for before
	reason   *wire.Error // replaces the server's error
	edited   *edited     // how the text differs from the client's
	swallows int         // so many of the Query's next statements are ones that the session has added
	done     int         // statements of a Query that have completed
}

func (l *link) push(o op) { l.ops = append(l.ops, o) }

// keep copies a name out of the client's buffer, for as long as the ops live.
func (l *link) keep(name []byte) []byte {
	l.names = append(l.names, name...)
	return l.names[len(l.names)-len(name):]
}

// answer gathers the replies to an op that is asked or learns.
type answer struct {
	rows   [][]string
	params []uint32
	typed  bool // params has come, even if empty
	fields []wire.Field
	err    *wire.Error
}
