package prefetch

import (
	"crypto/tls"
	"reflect"
)

// TLS is the memory that a connection uses for each record, but for its input.
type TLS struct{ Both, Read, Write [2]Span }

// OfTLS must follow the handshake, and no other goroutine may be reading or writing c.
// crypto/tls does not export that memory, so under another version of Go the result may have less of it.
func OfTLS(c *tls.Conn) TLS {
	const all = lineSize * lineSize
	conn := reflect.ValueOf(c).Elem()
	cipherOf := func(half string) [2]Span {
		cipher := behind(conn.FieldByName(half), "cipher")
		return [...]Span{ofPointer(cipher, all), ofPointer(behind(reflect.Indirect(cipher), "aead"), all)}
	}
	return TLS{Both: [...]Span{Of(c), ofPointer(behind(conn, "conn"), lineSize)}, Read: cipherOf("in"), Write: cipherOf("out")}
}

// behind returns what an interface in a struct holds, or the zero Value.
func behind(v reflect.Value, field string) reflect.Value {
	if v.Kind() == reflect.Struct {
		if f := v.FieldByName(field); f.Kind() == reflect.Interface {
			return f.Elem()
		}
	}
	return reflect.Value{}
}
