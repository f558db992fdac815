package session

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// unavailableClasses begin the codes of the errors that say only that the database could not be had.
var unavailableClasses = [][]byte{[]byte("\x00C08"), []byte("\x00C53"), []byte("\x00C57")}

// tellUpTo comes ahead of the replies of a transaction. Without a bookmark they may tell of any commit so far.
func (s *session) tellUpTo(b backend.Bookmark) {
	if s.bounded = b.Generation != 0; s.bounded {
		s.tellDraws()
		s.m.pool.TellUpTo(&s.client.Told, b)
	}
}

// tellAny comes ahead of replies that nothing bounds.
func (s *session) tellAny() {
	s.tellDraws()
	s.m.pool.Tell(&s.client.Told)
}

func (s *session) tellDraws() {
	if s.link != nil && s.link.Work.Reach.Kinds.Has(plain.Draws|plain.DrawsAny|plain.Unseen) {
		s.client.Told.Drew(s.m.pool.Now())
	}
}

// tellNothing comes ahead of replies that follow from the session's own state.
func (s *session) tellNothing() { s.bounded = s.bounded || len(s.out) == 0 }

// tellKept comes ahead of replies that only have a description, which the merge engine may have kept.
func (s *session) tellKept(desc *merge.Description) {
	if desc != nil && desc.Learnt != 0 {
		s.client.Told.AsOf(desc.Learnt)
		s.tellNothing()
	}
}

// mayTellOfCommit is false for replies that show nothing of the database's contents, as those in an outage do.
// A client that has had no others loses nothing with the primary's last commits.
func mayTellOfCommit(replies []byte) bool {
	described := false // ahead of such an error, a description is one that the node has kept
	for len(replies) >= wire.HeaderLen {
		end := 1 + int(binary.BigEndian.Uint32(replies[1:]))
		if end < wire.HeaderLen || end > len(replies) {
			return true
		}
		switch body := replies[wire.HeaderLen:end]; replies[0] {
		case wire.MsgReadyForQuery, wire.MsgParseComplete, wire.MsgBindComplete, wire.MsgNoData:
		case wire.MsgParameterDescription, wire.MsgRowDescription:
			described = true
		case wire.MsgCommandComplete:
			if string(body) != "ROLLBACK\x00" && string(body) != "BEGIN\x00" {
				return true
			}
		case wire.MsgErrorResponse, wire.MsgNoticeResponse: // a server warns of its crash
			if !slices.ContainsFunc(unavailableClasses, func(class []byte) bool { return bytes.Contains(body, class) }) {
				return true
			}
			described = described && replies[0] == wire.MsgNoticeResponse
		default:
			return true
		}
		replies = replies[end:]
	}
	return described || len(replies) > 0
}
