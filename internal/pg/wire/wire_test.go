package wire

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"
	"testing/iotest"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestReaderSplitsAnyChunking(t *testing.T) {
	var stream []byte
	sizes := []int{0, 1, 11, 12, 5000, 3, 100_000, 0}
	for _, n := range sizes {
		stream = Append(stream, MsgCopyData, bytes.Repeat([]byte{byte(n)}, n))
	}
	for _, chunk := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		r := NewReader(chunk(bytes.NewReader(stream)), 16, 1<<20)
		if _, body, err := r.PeekAt(HeaderLen); err != nil || len(body) != 1 {
			t.Fatalf("second message: %v, %v", body, err)
		}
		for _, n := range sizes {
			_, body, err := r.Next()
			if err != nil || !bytes.Equal(body, bytes.Repeat([]byte{byte(n)}, n)) {
				t.Fatalf("message of %d bytes: got %d, %v", n, len(body), err)
			}
			r.Shrink(0)
		}
		if _, _, err := r.Next(); !errors.Is(err, io.EOF) {
			t.Fatalf("at the end: %v", err)
		}
	}
}

func TestLargeMessageIsRefusedButStreams(t *testing.T) {
	msg := Append(nil, MsgDataRow, make([]byte, 10*Unmetered))
	r := NewReader(bytes.NewReader(msg), 16, 100)
	if _, _, err := r.Next(); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("Next: %v", err)
	}
	var out bytes.Buffer
	if err := r.Stream(&out); err != nil || !bytes.Equal(out.Bytes(), msg) || len(r.buf) > Unmetered {
		t.Fatalf("Stream: %v, %d bytes, buffer of %d", err, out.Len(), len(r.buf))
	}
}

func TestMeterIsAskedOnlyForLargeMessagesThatArrive(t *testing.T) {
	var stream bytes.Buffer
	var asked []int
	var answer error
	r := NewReader(&stream, 16, 1<<20)
	r.Meter(func(n int) error {
		asked = append(asked, n)
		return answer
	})
	next := func(wantLen int, wantErr error, wantAsked ...int) {
		t.Helper()
		asked = nil
		if _, body, err := r.Next(); len(body) != wantLen || !errors.Is(err, wantErr) || !reflect.DeepEqual(asked, wantAsked) {
			t.Fatalf("got %d bytes and %v, and asked for %v", len(body), err, asked)
		}
	}
	const small, large = Unmetered - HeaderLen, 100_000
	stream.Write(Append(nil, MsgBind, make([]byte, small)))
	next(small, nil)

	msg := Append(nil, MsgBind, make([]byte, large))
	stream.Write(msg[:100])
	next(0, io.EOF)
	stream.Write(AppendEmpty(msg[100:], MsgSync))
	answer = errors.New("not now")
	next(0, answer, len(msg)+slack)
	answer = nil
	next(large, nil, len(msg)+slack)
	next(0, nil)
	next(0, io.EOF, 0)
}

func TestErrorIsRelayedWhole(t *testing.T) {
	sent, _ := (&pgproto3.ErrorResponse{
		Severity: "FEHLER", SeverityUnlocalized: "ERROR", Code: "23505", Message: "m", ConstraintName: "k", Line: 7,
	}).Encode(nil)
	e := DecodeError(sent[HeaderLen:])
	if e.Severity != "ERROR" || e.Class() != "23" || !bytes.Equal(e.Append(nil), sent) {
		t.Fatalf("got %+v", e)
	}
	if again := DecodeError(e.WithSeverity("FATAL").Append(nil)[HeaderLen:]); !again.Fatal() || again.Message != "m" {
		t.Fatalf("got %+v", again)
	}
}

// FuzzDecode checks that no decoder panics, that what one accepts encodes back
// to the same bytes, and that pgproto3 reads an accepted Bind the same way.
func FuzzDecode(f *testing.F) {
	bind := Bind{Statement: []byte("s"), ParamFormats: Formats{Binary}, Params: [][]byte{nil, {}, {1}}}
	for _, msg := range [][]byte{
		bind.Append(nil), AppendParse(nil, "s", "select $1", []uint32{23}), AppendExecute(nil, "", 1),
		AppendClose(nil, KindPortal, "p"), AppendDataRow(nil, bind.Params), Errorf("08007", "lost").Append(nil),
	} {
		f.Add(msg[HeaderLen:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		same := func(err error, msg []byte) {
			if err == nil && !bytes.Equal(msg[HeaderLen:], body) {
				t.Fatalf("%q came back as %q", body, msg)
			}
		}
		var (
			b Bind
			p Parse
			e Execute
			d Target
		)
		same(p.Decode(body), AppendParse(nil, p.Name, p.SQL, p.Params))
		same(e.Decode(body), AppendExecute(nil, e.Portal, e.MaxRows))
		same(d.Decode(body), AppendDescribe(nil, d.Kind, d.Name))
		values, err := DecodeDataRow(nil, body)
		same(err, AppendDataRow(nil, values))
		_, _ = DecodeParameterDescription(body)
		_, _ = DecodeRowDescription(body)
		_ = DecodeError(body)
		_, _, _ = NewReader(bytes.NewReader(body), 8, 1<<10).Next()

		err = b.Decode(body)
		same(err, b.Append(nil))
		var theirs pgproto3.Bind
		if err == nil && (theirs.Decode(body) != nil || !reflect.DeepEqual(theirs.Parameters, b.Params)) {
			t.Fatalf("pgproto3 reads %q as %+v, we as %+v", body, theirs, b)
		}
	})
}
