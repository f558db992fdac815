package convoy

import (
	"slices"
	"strings"
	"sync"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// question is what a lane's look asks about: the types, enums and actor of all its forms. So one look serves a whole convoy,
// and each form's plans are followed by the same look every time.
type question struct {
	mu           sync.Mutex
	asked        plain.Held
	types, enums []string
	covers       map[plain.Held]bool
}

// maxAsked bounds its types and enums, each of which costs the server a few microseconds.
const maxAsked = 48

// needsQuestion reports whether the plainest look falls short of some plans.
func needsQuestion(h plain.Held) bool { return h.Covered && h.Types+h.Enums+h.Actor != "" }

// widen has the question cover some plans, and reports whether it had room for them. It needs q.mu.
func (q *question) widen(h plain.Held) bool {
	covers, known := q.covers[h]
	if known {
		return covers
	}
	types, enums := union(q.types, h.Types, `{"`, `","`, `"}`), union(q.enums, h.Enums, "{", ",", "}")
	if covers = len(types)+len(enums) <= maxAsked && (h.Actor == "" || q.asked.Actor == "" || q.asked.Actor == h.Actor); covers {
		q.types, q.enums = types, enums
		q.asked = plain.Held{Types: array(types, `{"`, `","`, `"}`), Enums: array(enums, "{", ",", "}"), Actor: max(q.asked.Actor, h.Actor)}
	}
	if q.covers == nil || len(q.covers) > maxCounted {
		q.covers = map[plain.Held]bool{}
	}
	q.covers[h] = covers
	return covers
}

// reset follows a look that has failed, as one does that asks about a role which is gone.
func (q *question) reset() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.asked, q.types, q.enums, q.covers = plain.Held{}, nil, nil, nil
}

func union(list []string, array, start, comma, end string) []string {
	if array == "" {
		return list
	}
	items := strings.Split(array[len(start):len(array)-len(end)], comma)
	return slices.Compact(slices.Sorted(slices.Values(append(items, list...))))
}

func array(items []string, start, comma, end string) string {
	if len(items) == 0 {
		return ""
	}
	return start + strings.Join(items, comma) + end
}

// ask returns the question for a convoy, and gives each group what its plans hold in those terms.
func (q *question) ask(groups []group) (asked plain.Held) {
	if !slices.ContainsFunc(groups, func(g group) bool { return needsQuestion(g.held) }) {
		return asked
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for i := range groups {
		if h := &groups[i].held; needsQuestion(*h) {
			h.Covered = q.widen(*h)
		}
	}
	for i := range groups {
		h := &groups[i].held
		h.Types, h.Enums, h.Actor = q.asked.Types, q.asked.Enums, q.asked.Actor
	}
	return q.asked
}
