package wire

import "encoding/binary"

// Formats lists the formats of a run of values: none for all text, one for all, or one each.
type Formats []Format

// At returns the format of value i. The list must fit the run.
func (f Formats) At(i int) Format {
	switch len(f) {
	case 0:
		return Text
	case 1:
		return f[0]
	}
	return f[i]
}

// Fits reports whether the server would accept the list for n values.
func (f Formats) Fits(n int) bool {
	for _, format := range f {
		if format != Text && format != Binary {
			return false
		}
	}
	return len(f) <= 1 || len(f) == n
}

// DecodeString reads a body that is one string: Query, CommandComplete or CopyFail.
func DecodeString(body []byte) ([]byte, error) {
	c := cursor{rest: body}
	s := c.cstring()
	return s, c.finish()
}

// AppendQuery appends a Query message.
func AppendQuery[S str](dst []byte, sql S) []byte { return appendStrings(dst, MsgQuery, sql) }

// Parse is the message that prepares a statement.
type Parse struct {
	Name   []byte
	SQL    []byte
	Params []uint32 // declared types; 0 leaves one to the server
}

// Decode reads body into p, reusing p's list.
func (p *Parse) Decode(body []byte) error {
	c := cursor{rest: body}
	p.Name, p.SQL, p.Params = c.cstring(), c.cstring(), c.oids(p.Params[:0])
	return c.finish()
}

// AppendParse appends a Parse message.
func AppendParse[N, S str](dst []byte, name N, sql S, params []uint32) []byte {
	dst, mark := Begin(dst, MsgParse)
	dst = AppendString(AppendString(dst, name), sql)
	return End(appendOIDs(dst, params), mark)
}

// Bind is the message that gives a statement its parameters.
type Bind struct {
	Portal        []byte
	Statement     []byte
	ParamFormats  Formats
	Params        [][]byte // nil is NULL
	ResultFormats Formats
}

// Decode reads body into b, reusing b's lists. It checks the framing only; see Formats.Fits.
func (b *Bind) Decode(body []byte) error {
	c := cursor{rest: body}
	b.Portal, b.Statement = c.cstring(), c.cstring()
	b.ParamFormats = c.formats(b.ParamFormats[:0])
	b.Params = c.values(b.Params[:0])
	b.ResultFormats = c.formats(b.ResultFormats[:0])
	return c.finish()
}

// Append appends b as a Bind message.
func (b *Bind) Append(dst []byte) []byte {
	dst, mark := Begin(dst, MsgBind)
	dst = AppendString(AppendString(dst, b.Portal), b.Statement)
	dst = appendValues(appendFormats(dst, b.ParamFormats), b.Params)
	return End(appendFormats(dst, b.ResultFormats), mark)
}

// Execute is the message that runs a portal.
type Execute struct {
	Portal  []byte
	MaxRows int32 // zero or less means all
}

// Decode reads body into e.
func (e *Execute) Decode(body []byte) error {
	c := cursor{rest: body}
	e.Portal, e.MaxRows = c.cstring(), int32(c.uint32())
	return c.finish()
}

// AppendExecute appends an Execute message.
func AppendExecute[S str](dst []byte, portal S, maxRows int32) []byte {
	dst, mark := Begin(dst, MsgExecute)
	return End(binary.BigEndian.AppendUint32(AppendString(dst, portal), uint32(maxRows)), mark)
}

// Target is the body of Describe and of Close.
type Target struct {
	Kind byte // KindStatement or KindPortal, if the client is right
	Name []byte
}

// Decode reads body into t.
func (t *Target) Decode(body []byte) error {
	c := cursor{rest: body}
	t.Kind, t.Name = c.uint8(), c.cstring()
	return c.finish()
}

// AppendDescribe appends a Describe message.
func AppendDescribe[S str](dst []byte, kind byte, name S) []byte {
	return appendTarget(dst, MsgDescribe, kind, name)
}

// AppendClose appends a Close message.
func AppendClose[S str](dst []byte, kind byte, name S) []byte {
	return appendTarget(dst, MsgClose, kind, name)
}

func appendTarget[S str](dst []byte, typ, kind byte, name S) []byte {
	dst, mark := Begin(dst, typ)
	return End(AppendString(append(dst, kind), name), mark)
}

// AppendSync appends a Sync message.
func AppendSync(dst []byte) []byte { return AppendEmpty(dst, MsgSync) }
