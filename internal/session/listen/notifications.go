package listen

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// notification is a whole NotificationResponse.
type notification []byte

const pidSize = 4

func channelOf(body []byte) string {
	name, _, _ := bytes.Cut(body[min(pidSize, len(body)):], []byte{0})
	return string(name)
}

func (n notification) channel() string { return channelOf(n[wire.HeaderLen:]) }

func (n notification) isFrom(pid uint32) bool {
	return len(n) >= wire.HeaderLen+pidSize && binary.BigEndian.Uint32(n[wire.HeaderLen:]) == pid
}

func notifications(stream []byte) iter.Seq[notification] {
	return func(yield func(notification) bool) {
		for {
			_, _, rest, ok := wire.Cut(stream)
			if !ok || !yield(stream[:len(stream)-len(rest)]) {
				return
			}
			stream = rest
		}
	}
}

// replaceSender changes one process ID to another throughout a stream.
func replaceSender(stream []byte, from, to uint32) {
	for n := range notifications(stream) {
		if n.isFrom(from) {
			binary.BigEndian.PutUint32(n[wire.HeaderLen:], to)
		}
	}
}

// Sift parts the notifications among whole messages from the others.
func Sift(messages []byte) (stream, others []byte) {
	for typ, body, rest, ok := wire.Cut(messages); ok; typ, body, rest, ok = wire.Cut(rest) {
		if typ == wire.MsgNotificationResponse {
			stream = wire.Append(stream, typ, body)
		} else {
			others = wire.Append(others, typ, body)
		}
	}
	return stream, others
}
