package flight

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// unavailableClasses begin the codes of the errors that say only that the database could not be had.
var unavailableClasses = [][]byte{[]byte("\x00C08"), []byte("\x00C53"), []byte("\x00C57")}

// MayTellOfCommit is false for replies that show nothing of the database's contents, as those in an outage do.
// A client that has had no others loses nothing with the primary's last commits.
func MayTellOfCommit(replies []byte) bool {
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
