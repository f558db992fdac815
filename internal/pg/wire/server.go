package wire

import "encoding/binary"

// Field describes one column of a result.
type Field struct {
	Name     string
	Table    uint32
	Column   int16
	Type     uint32
	Size     int16
	Modifier int32
	Format   Format
}

// DecodeRowDescription reads a RowDescription. The result is never nil.
func DecodeRowDescription(body []byte) ([]Field, error) {
	c := cursor{rest: body}
	fields := []Field{}
	for n := c.uint16(); n > 0 && !c.bad; n-- {
		fields = append(fields, Field{
			Name: string(c.cstring()), Table: c.uint32(), Column: int16(c.uint16()),
			Type: c.uint32(), Size: int16(c.uint16()), Modifier: int32(c.uint32()), Format: Format(c.uint16()),
		})
	}
	return fields, c.finish()
}

// AppendRowDescription appends the fields with the given formats in place of
// their own, or NoData if fields is nil.
func AppendRowDescription(dst []byte, fields []Field, formats Formats) []byte {
	if fields == nil {
		return AppendEmpty(dst, MsgNoData)
	}
	dst, mark := Begin(dst, MsgRowDescription)
	dst = appendCount(dst, len(fields))
	for i := range fields {
		f := &fields[i]
		dst = AppendString(dst, f.Name)
		dst = binary.BigEndian.AppendUint32(dst, f.Table)
		dst = binary.BigEndian.AppendUint16(dst, uint16(f.Column))
		dst = binary.BigEndian.AppendUint32(dst, f.Type)
		dst = binary.BigEndian.AppendUint16(dst, uint16(f.Size))
		dst = binary.BigEndian.AppendUint32(dst, uint32(f.Modifier))
		dst = binary.BigEndian.AppendUint16(dst, uint16(formats.At(i)))
	}
	return End(dst, mark)
}

// DecodeParameterDescription reads the types in a ParameterDescription.
func DecodeParameterDescription(body []byte) ([]uint32, error) {
	c := cursor{rest: body}
	c.uint16() // the server lets this count wrap at 65536
	var oids []uint32
	for len(c.rest) > 0 && !c.bad {
		oids = append(oids, c.uint32())
	}
	return oids, c.finish()
}

// AppendParameterDescription appends a ParameterDescription message.
func AppendParameterDescription(dst []byte, oids []uint32) []byte {
	dst, mark := Begin(dst, MsgParameterDescription)
	return End(appendOIDs(dst, oids), mark)
}

// DecodeDataRow appends a DataRow's values to dst, each nil if it is NULL.
func DecodeDataRow(dst [][]byte, body []byte) ([][]byte, error) {
	c := cursor{rest: body}
	dst = c.values(dst)
	return dst, c.finish()
}

// AppendDataRow appends a DataRow message.
func AppendDataRow(dst []byte, values [][]byte) []byte {
	dst, mark := Begin(dst, MsgDataRow)
	return End(appendValues(dst, values), mark)
}

// AppendCommandComplete appends a CommandComplete message.
func AppendCommandComplete[S str](dst []byte, tag S) []byte {
	return appendStrings(dst, MsgCommandComplete, tag)
}

// AppendReadyForQuery appends a ReadyForQuery message.
func AppendReadyForQuery(dst []byte, tx byte) []byte {
	return append(dst, MsgReadyForQuery, 0, 0, 0, 5, tx)
}

// DecodeParameterStatus reads a ParameterStatus.
func DecodeParameterStatus(body []byte) (name, value []byte, err error) {
	c := cursor{rest: body}
	name, value = c.cstring(), c.cstring()
	return name, value, c.finish()
}

// AppendParameterStatus appends a ParameterStatus message.
func AppendParameterStatus(dst []byte, name, value string) []byte {
	return appendStrings(dst, MsgParameterStatus, name, value)
}
