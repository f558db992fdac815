package dock

import "time"

// Linux sends a request's acknowledgment with the reply only if that comes within 40 ms. So a late reply has cost a second packet, and if
// all waited their turn behind a backlog, all would be late: a link that was half used would never catch up. So only late ones wait for the window.
const (
	promptTime = 35 * time.Millisecond
	lateEvery  = 8 // after so many prompt ones, a late one leaves in any case
)

// line holds the replies that may not leave yet. It has no clock.
type line[P peer] struct {
	allowance    allowance
	window       window
	prompt, late []P
	passed       int // prompt ones, since the last late one
}

func (l *line[P]) len() int { return len(l.prompt) + len(l.late) }

// add appends the replies that may leave now that another is ready.
func (l *line[P]) add(leaving []P, to P, now time.Duration) []P {
	if l.window.ready(now - to.askedAt()); isLate(to, now) {
		l.late = append(l.late, to)
	} else {
		l.prompt = append(l.prompt, to)
	}
	return l.take(leaving, now)
}

func isLate(to peer, now time.Duration) bool { return now-to.askedAt() > promptTime }

// take appends those that may leave now.
func (l *line[P]) take(leaving []P, now time.Duration) []P {
	late := min(len(l.late), max(l.window.room(len(l.late), now)-len(l.prompt), l.passed/lateEvery))
	for range l.allowance.take(len(l.prompt)+late, now) {
		from := &l.prompt
		if l.passed++; len(l.prompt) == 0 || late > 0 && l.passed > lateEvery {
			from, late, l.passed = &l.late, late-1, 0
		}
		to := pop(from)
		l.window.note(to, now)
		leaving = append(leaving, to)
	}
	return leaving
}

func pop[P any](queue *[]P) (first P) {
	first, (*queue)[0] = (*queue)[0], first
	*queue = (*queue)[1:]
	return first
}
