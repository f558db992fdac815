package output

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// A commit may give any number of notices, so none may cost a search through those before it.
func TestNoticeGoesAheadOfTheTagWithoutReadingEarlierOnes(t *testing.T) {
	body := []byte("SNOTICE\x00Mchecked\x00\x00")
	notice, tag := wire.Append(nil, wire.MsgNoticeResponse, body), wire.AppendCommandComplete(nil, "INSERT 0 1")
	out := bytes.Clone(tag)
	q := Queue{Pending: &out, Request: &flight.Request{Lone: flight.ConvertedRead}}
	q.Notice(new(relay.Op), body)
	copy(out[1:], wire.Append(nil, 0, make([]byte, len(body)+len(tag)))[1:wire.HeaderLen]) // a search from the start would now miss the tag
	q.Notice(new(relay.Op), body)
	if got, want := out[len(notice):], slices.Concat(notice, tag); !bytes.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
