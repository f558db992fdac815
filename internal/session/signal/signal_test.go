package signal

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

func TestBinaryProcessIDOfEitherWidth(t *testing.T) {
	for param, want := range map[string]uint32{"\x7f\xff": 32767, "\x80\x00": 0, "\x00\x00\x80\x00": 32768, "\x01": 0} {
		if got := pidOf(&wire.Bind{Params: [][]byte{[]byte(param)}, ParamFormats: wire.Formats{wire.Binary}}); got != want {
			t.Errorf("%q is read as %d, want %d", param, got, want)
		}
	}
}
