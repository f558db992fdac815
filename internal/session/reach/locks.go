package reach

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
)

// locks says whether the statements have kept those on their relations.
type locks uint8

const (
	kept     locks = iota
	released       // by the last of them
	retaken        // or they may have been
)

// NoteEnds takes a statement that has been included.
func (r *Set) NoteEnds(text *classify.Summary) {
	switch {
	case text.Has(classify.RollbackTo), text.Has(classify.Commit, classify.Rollback) && text.Count > 1:
		r.locks = retaken
	case text.Has(classify.Commit, classify.Rollback):
		r.locks = max(r.locks, released)
	}
}

// NoteMessage takes each of the client's, before any statement in it is included.
func (r *Set) NoteMessage(typ byte, body []byte) {
	opensNothing := typ == wire.MsgExecute || typ == wire.MsgSync || typ == wire.MsgClose || typ == wire.MsgDescribe && len(body) > 0 && body[0] == wire.KindPortal
	if r.locks == released && !opensNothing {
		r.locks = retaken
	}
}

// Unlocked reports whether a relation may have been opened again, after the transaction had let go of it.
func (r *Set) Unlocked() bool { return r.locks == retaken }

// MayChangePath reports whether a name may have been sought in other schemas than it is afterwards.
func (r *Set) MayChangePath() bool {
	decides := func(name string) bool {
		return name == settings.SearchPath || name == settings.Role || name == settings.SessionAuthorization
	}
	return r.Kinds.Has(plain.AnySetting) || len(r.Defaults) > 0 || slices.ContainsFunc(r.Settings, decides) || slices.ContainsFunc(r.Locals, decides)
}
