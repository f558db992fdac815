package session

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// An errand is a short request that builtin answers without a wait, and that begins nothing. Drivers and pools send
// one beside each statement, so it does not take a client out of the dock.

const longestErrand = 512

var errands = []classify.Verb{
	classify.Ping, classify.Deallocate, classify.DeallocateAll, classify.CloseAll, classify.UnlistenAll, classify.DefaultMode, classify.ResetAll, classify.DiscardAll,
}

// isErrand takes the statement of the current request, which runs that.
func (s *session) isErrand(st *prepared.Statement) bool {
	if s.current.Size > longestErrand || s.current.Continues {
		return false
	}
	summary := s.summaryOf(st)
	return len(summary.Commands) == summary.Count && !slices.ContainsFunc(summary.Commands, func(c classify.Command) bool {
		return !slices.Contains(errands, c.Verb) && (c.Verb != classify.UnlockAll || summary.Count == 1) // alone, that asks the server
	})
}
