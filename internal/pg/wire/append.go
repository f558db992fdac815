package wire

import "encoding/binary"

// Begin appends a message's header. Pass the returned mark to End once the body follows.
func Begin(dst []byte, typ byte) (out []byte, mark int) {
	return append(dst, typ, 0, 0, 0, 0), len(dst) + 1
}

// End sets the length of the message that Begin started.
func End(dst []byte, mark int) []byte {
	binary.BigEndian.PutUint32(dst[mark:], uint32(len(dst)-mark))
	return dst
}

// Append appends a whole message.
func Append(dst []byte, typ byte, body []byte) []byte {
	dst, mark := Begin(dst, typ)
	return End(append(dst, body...), mark)
}

// AppendEmpty appends a message that has no body, such as Sync or BindComplete.
func AppendEmpty(dst []byte, typ byte) []byte { return append(dst, typ, 0, 0, 0, 4) }

// AppendValue appends a value behind its length. A nil value is NULL.
func AppendValue(dst, v []byte) []byte {
	if v == nil {
		return append(dst, 0xff, 0xff, 0xff, 0xff)
	}
	return append(binary.BigEndian.AppendUint32(dst, uint32(len(v))), v...)
}

// AppendString appends s and its terminator.
func AppendString[S str](dst []byte, s S) []byte { return append(append(dst, s...), 0) }

func appendCount(dst []byte, n int) []byte { return binary.BigEndian.AppendUint16(dst, uint16(n)) }

func appendValues(dst []byte, values [][]byte) []byte {
	dst = appendCount(dst, len(values))
	for _, v := range values {
		dst = AppendValue(dst, v)
	}
	return dst
}

func appendFormats(dst []byte, formats Formats) []byte {
	dst = appendCount(dst, len(formats))
	for _, f := range formats {
		dst = binary.BigEndian.AppendUint16(dst, uint16(f))
	}
	return dst
}

func appendOIDs(dst []byte, oids []uint32) []byte {
	dst = appendCount(dst, len(oids))
	for _, oid := range oids {
		dst = binary.BigEndian.AppendUint32(dst, oid)
	}
	return dst
}

func appendStrings[S str](dst []byte, typ byte, texts ...S) []byte {
	dst, mark := Begin(dst, typ)
	for _, s := range texts {
		dst = AppendString(dst, s)
	}
	return End(dst, mark)
}
