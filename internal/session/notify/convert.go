package notify

import (
	"bytes"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A feed receives notifications in the database's encoding, since the server ends a backend to which it cannot send one.
// For a client of another encoding, the feed's backend is asked to say the text again in that.

// Unconverted is the client_encoding under which text comes and goes as the server has it.
const Unconverted = "SQL_ASCII"

// convertSQL sets the encoding for its own row. No notification is sent before its transaction has ended.
const convertSQL = "SELECT $1::pg_catalog.text, $2::pg_catalog.text, pg_catalog.set_config('client_encoding', $3, true)"

// convertAhead is how many of a client's waiting notifications are sent for conversion together.
const convertAhead = 128

// textStart is where a NotificationResponse has its channel, and then its payload.
const textStart = wire.HeaderLen + pidLen

func (n *notification) needsConversion(from, to string) bool {
	return n.stretch == nil && from != to && to != Unconverted && !sqltext.IsASCII(n.message[textStart:])
}

// convert returns the request that gives n in an encoding, which all clients of that encoding share.
func (f *feed) convert(n *notification, encoding string) *request {
	if r := n.conversions[encoding]; r != nil && (r.err == nil || r.err.Code != wire.CodeCancelled) {
		return r
	}
	payload := bytes.TrimSuffix(n.message[textStart+len(n.channel)+1:], []byte{0})
	bind := wire.Bind{Params: [][]byte{n.channel, payload, []byte(encoding)}}
	r := f.send(wire.AppendSync(wire.AppendExecute(bind.Append(wire.AppendParse(f.unsent, "", convertSQL, nil)), "", 0)))
	if n.conversions == nil {
		n.conversions = map[string]*request{}
	}
	n.conversions[encoding] = r
	return r
}

// appendNext appends the oldest waiting notification in an encoding. If it cannot, it returns the request to wait
// for, or else has ended the subscription.
func (s *Subscriber) appendNext(dst []byte, encoding string) (_ []byte, awaited *request) {
	n := s.queue[0]
	if !n.needsConversion(s.serverEncoding, encoding) {
		dst = s.appendPID(append(dst, n.message[:wire.HeaderLen]...), s.pop())
		return append(dst, n.message[textStart:]...), nil
	}
	if s.lost != nil { // there is no feed to ask
		s.dropAll()
		return dst, nil
	}
	switch r := s.feed.convert(n, encoding); {
	case !r.answered():
		for _, later := range s.queue[1:min(len(s.queue), convertAhead)] {
			if later.needsConversion(s.serverEncoding, encoding) {
				s.feed.convert(later, encoding)
			}
		}
		if !slices.Contains(r.waiters, s) {
			r.waiters = append(r.waiters, s)
		}
		return dst, r
	case r.err != nil: // mostly a character that the encoding lacks, which ends a direct connection too
		s.lose("encoding", r.err.WithSeverity("FATAL"))
		s.dropAll()
		return dst, nil
	default:
		dst, mark := wire.Begin(dst, wire.MsgNotificationResponse)
		dst = s.appendPID(dst, s.pop())
		return wire.End(wire.AppendString(wire.AppendString(dst, r.row[0]), r.row[1]), mark), nil
	}
}
