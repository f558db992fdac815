package pipeline

import "testing"

type message byte

func (m message) Type() byte { return byte(m) }

// Messages and replies are given by their types. The result has, for each reply, the message that it belongs to,
// and behind an error those that are undone.
func TestRepliesAreMatched(t *testing.T) {
	for _, c := range []struct {
		sent, replies, want string
		state               State
	}{
		{"PBDES", "12TDDCZ", "PBDEEES", Synced},
		{"PD", "1tn", "PDD", Unsynced},
		{"BEE", "2DsI", "BEEE", Unsynced},
		{"QQ", "TDCEZCZ", "QQQQQQQ", Synced},
		{"PBEQSC", "1EZ3", "PB-Q-E!BSC", Unsynced},
		{"BE", "E", "B-E!B", Skipping},
		{"ES", "CEZ", "ESS", Synced},
		{"B", "Z", "B?", Synced},
		{"S", "ZZ", "S?", Synced},
	} {
		var q Queue[message]
		for _, typ := range []byte(c.sent) {
			q.Push(message(typ))
		}
		var got []byte
		for _, typ := range []byte(c.replies) {
			if head := q.Head(); head != nil {
				got = append(got, head.Type())
			}
			if typ == 'E' {
				q.Fail(func(m *message, failed bool) {
					got = append(got, map[bool]byte{true: '!', false: '-'}[failed], m.Type())
				})
			} else if _, err := q.Reply(typ); err != nil {
				got = append(got, '?')
			}
		}
		if string(got) != c.want || q.State() != c.state {
			t.Errorf("%s answered by %s: got %s in state %d", c.sent, c.replies, got, q.State())
		}
	}
}
