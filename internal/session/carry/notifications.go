package carry

import (
	"bytes"
	"iter"

	"pgcarpool/internal/pg/wire"
)

// notification is a whole NotificationResponse.
type notification []byte

func (n notification) channel() string {
	const pidSize = 4
	name, _, _ := bytes.Cut(n[min(wire.HeaderLen+pidSize, len(n)):], []byte{0})
	return string(name)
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

// CutAt cuts a stream around the first notification on a channel.
func CutAt(stream []byte, channel string) (before, after []byte, found bool) {
	at := 0
	for n := range notifications(stream) {
		if n.channel() == channel {
			return stream[:at], stream[at+len(n):], true
		}
		at += len(n)
	}
	return stream, nil, false
}

// OnChannels returns a stream's notifications on some channels, or on all but those. On a channel that is new to it, the hub may have one
// from before the client's LISTEN: a backend reads the queue only once the notifier has signalled it.
func OnChannels(stream []byte, channels map[string]bool, on bool) (some []byte) {
	for n := range notifications(stream) {
		if channels[n.channel()] == on {
			some = append(some, n...)
		}
	}
	return some
}

// Without returns a stream less the notifications of another that ends at the same place.
func Without(stream, other []byte) []byte {
	surplus := map[string]int{}
	for n := range notifications(stream) {
		surplus[string(n)]++
	}
	for n := range notifications(other) {
		surplus[string(n)]--
	}
	var rest []byte
	for n := range notifications(stream) {
		if surplus[string(n)]--; surplus[string(n)] >= 0 {
			rest = append(rest, n...)
		}
	}
	return rest
}
