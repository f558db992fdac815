package flush

import (
	"fmt"
	"slices"
	"strconv"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/wire"
)

const (
	// maxWeight bounds the statements on one backend. A light one costs it about 25 KB, any other 100 KB.
	maxWeight, heavy = 2048, 4
	// keepBuffer is the largest buffer that a backend keeps between flushes.
	keepBuffer = 2 << 20
)

// Statement is SQL that backends prepare when they first need it. Its address
// is its identity, since equal text can mean other things under other settings.
type Statement struct {
	SQL    string
	Params []uint32
	light  bool
}

func (s *Statement) weight() int {
	if s.light {
		return 1
	}
	return heavy
}

// prepared is a Statement on one backend.
type prepared struct {
	name    []byte
	lastUse uint64
	stamp   []byte // of a table's check; nil until the table is verified here
	stood   bool   // a flush has committed under that stamp
}

// Backend is a connection that is kept for flushes, with what is prepared on it.
//
// Its methods return a *wire.Error if the server refused something and the
// connection is ready for more. After any other error, Lost reports true.
type Backend struct {
	conn     *backend.Conn
	prepared map[*Statement]*prepared
	queries  map[string]*Statement // by text, those that mean the same under any settings
	weight   int                   // of all that are prepared
	clock    uint64                // counts uses of statements
	lost     bool

	out      []byte   // the current flush's messages
	values   [][]byte // of the last DataRow; they die at the next read
	pipeline pipeline
	watcher  watcher
}

// On returns the Backend for conn, whose deadline bounds all that is done on it.
func On(conn *backend.Conn) *Backend {
	b, ok := conn.Local.(*Backend)
	if !ok {
		b = &Backend{conn: conn, prepared: map[*Statement]*prepared{}, queries: map[string]*Statement{}}
		conn.Local = b
	}
	return b
}

// Lost reports whether the connection must be discarded.
func (b *Backend) Lost() bool { return b.lost }

// Rest readies b to stand idle. A value left from a wide row would keep alive a read buffer that the connection has given up.
func (b *Backend) Rest() { clear(b.values[:cap(b.values)]) }

// lose marks the connection as lost. The result is never a *wire.Error.
func (b *Backend) lose(cause error) error {
	b.lost = true
	return fmt.Errorf("backend lost: %s", cause.Error())
}

// exchange sends messages that end in one Sync, and passes each reply before
// ReadyForQuery to handle, but for the error, which it returns.
func (b *Backend) exchange(messages []byte, handle func(typ byte, body []byte) error) error {
	if err := b.conn.Write(messages); err != nil {
		return b.lose(err)
	}
	return b.receive(handle)
}

func (b *Backend) receive(handle func(typ byte, body []byte) error) error {
	var refused error
	for {
		typ, body, err := b.conn.Next()
		switch {
		case err != nil:
		case typ == wire.MsgReadyForQuery:
			return refused
		case typ == wire.MsgErrorResponse:
			e := wire.DecodeError(body)
			refused = e
			if e.Fatal() {
				err = e
			}
		case handle != nil:
			err = handle(typ, body)
		}
		if err != nil {
			return b.lose(err)
		}
	}
}

// prepare returns s as it is prepared on this backend.
func (b *Backend) prepare(s *Statement) (*prepared, error) {
	if p := b.use(s); p != nil {
		return p, nil
	}
	messages := b.appendEvictions(nil)
	p := b.add(s)
	if err := b.exchange(wire.AppendSync(wire.AppendParse(messages, p.name, s.SQL, s.Params)), nil); err != nil {
		b.forget(s)
		return nil, err
	}
	return p, nil
}

// use returns s if it is prepared, and counts that as a use.
func (b *Backend) use(s *Statement) *prepared {
	b.clock++
	p := b.prepared[s]
	if p != nil {
		p.lastUse = b.clock
	}
	return p
}

// add names a statement that use has not found. If its Parse does not succeed, forget it.
func (b *Backend) add(s *Statement) *prepared {
	p := &prepared{name: strconv.AppendUint([]byte("s"), b.clock, 10), lastUse: b.clock}
	b.prepared[s] = p
	b.weight += s.weight()
	return p
}

func (b *Backend) forget(s *Statement) {
	b.weight -= s.weight()
	delete(b.prepared, s)
	if b.queries[s.SQL] == s {
		delete(b.queries, s.SQL)
	}
}

// appendEvictions closes the least recently used statements, if there are too many.
func (b *Backend) appendEvictions(dst []byte) []byte {
	for b.weight >= maxWeight {
		var oldest *Statement
		lastUse := b.clock + 1
		for s, p := range b.prepared {
			if p.lastUse < lastUse {
				oldest, lastUse = s, p.lastUse
			}
		}
		dst = b.appendClose(dst, oldest)
	}
	return dst
}

// appendClose closes s, if it is prepared.
func (b *Backend) appendClose(dst []byte, s *Statement) []byte {
	if p := b.prepared[s]; p != nil {
		dst = wire.AppendClose(dst, wire.KindStatement, p.name)
		b.forget(s)
	}
	return dst
}

// constant returns the one Statement of a text that means the same under any settings.
func (b *Backend) constant(sql string, params ...uint32) *Statement {
	if b.queries[sql] == nil {
		b.queries[sql] = &Statement{SQL: sql, Params: params}
	}
	return b.queries[sql]
}

var allBinary = wire.Formats{wire.Binary}

// appendCall appends Bind and Execute. Parameters and results are binary.
func appendCall(dst []byte, p *prepared, params ...[]byte) []byte {
	bind := wire.Bind{Statement: p.name, ParamFormats: allBinary, Params: params, ResultFormats: allBinary}
	return wire.AppendExecute(bind.Append(dst), "", 0)
}

// value runs s in a transaction of its own. It returns the first column of its
// one row, or nil if there is none.
func (b *Backend) value(s *Statement, param []byte) (result []byte, err error) {
	p, err := b.prepare(s)
	if err != nil {
		return nil, err
	}
	err = b.exchange(wire.AppendSync(appendCall(nil, p, param)), func(typ byte, body []byte) (err error) {
		if typ != wire.MsgDataRow {
			return nil
		}
		b.values, err = wire.DecodeDataRow(b.values[:0], body)
		if err == nil && len(b.values) > 0 {
			result = slices.Clone(b.values[0])
		}
		return err
	})
	return result, err
}
