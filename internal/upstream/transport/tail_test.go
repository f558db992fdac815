package transport

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

func TestOnlyAFatalErrorThatIsNoTerminationCountsAsExpiry(t *testing.T) {
	timeout := wire.Fatalf("25P03", "idle").Append(nil)
	forged := wire.Append(nil, wire.MsgDataRow, timeout)
	for name, c := range map[string]struct {
		last []byte
		want bool
	}{
		"timeout": {timeout, true}, "nothing": {}, "half a row": {forged[:len(forged)-1], false},
		"termination": {wire.Fatalf("57P01", "ended").Append(nil), false}, "error": {wire.Errorf("25P03", "raised").Append(nil), false},
	} {
		sent := slices.Concat(forged, wire.AppendEmpty(nil, '1'), forged, c.last)
		for read := range sent {
			tail := NewTail(iotest.HalfReader(bytes.NewReader(sent)))
			first, _ := io.ReadAll(iotest.OneByteReader(io.LimitReader(tail, int64(read))))
			<-tail.ReadToEnd()
			expired := tail.Expired()
			if rest, _ := io.ReadAll(tail); expired != c.want || !bytes.Equal(slices.Concat(first, rest), sent) {
				t.Fatalf("%s, after %d bytes: expired is %t, and the rest is %q", name, read, expired, rest)
			}
		}
	}
}
