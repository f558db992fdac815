package merging

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Three kinds of value may differ between two right runs, and each is told by
// its looks. The nth sequence of a stage counts from firstID + n*idsPerSequence.
// A generated UUID has version 1, 4 or 7, which none that a case sends has. A
// current time is after 2024, and none that a case sends is.
const (
	firstID        = 71_000_000
	idsPerSequence = 1_000_000
	lastID         = 79_999_999
)

var (
	sequenceValue = regexp.MustCompile(`\b(7[1-9])\d{6}\b`)
	generatedUUID = regexp.MustCompile(`\b[0-9a-f]{8}-[0-9a-f]{4}-([147])[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}\b`)
	currentTime   = regexp.MustCompile(`\b20(2[5-9]|[3-9]\d)-\d\d-\d\d([ T]\d\d:\d\d:\d\d(\.\d+)?)?`)
	tupleAddress  = regexp.MustCompile(`tuple \(\d+,\d+\)`) // in an error; dead rows move it
)

func mask(text string) string {
	text = generatedUUID.ReplaceAllString(text, "<uuid v$1>")
	text = currentTime.ReplaceAllString(text, "<now>")
	text = tupleAddress.ReplaceAllString(text, "tuple <address>")
	return sequenceValue.ReplaceAllString(text, "<id $1>")
}

func maskAll(replies harness.Transcript) harness.Transcript {
	masked := make(harness.Transcript, len(replies))
	for i, line := range replies {
		masked[i] = mask(line)
	}
	// A notice comes at Bind or at Execute, as the server's choice of a custom or a generic plan has it.
	for i := 1; i < len(masked); i++ {
		kind, _, _ := strings.Cut(masked[i], " ")
		for j := i; j > 0 && slices.Contains([]string{"BindComplete", "NoData", "RowDescription"}, kind) && strings.HasPrefix(masked[j-1], "NoticeResponse"); j-- {
			masked[j-1], masked[j] = masked[j], masked[j-1]
		}
	}
	return masked
}

// identifiers returns the sequence values and generated UUIDs in a text.
func identifiers(text string) []string {
	uuids := generatedUUID.FindAllString(text, -1)
	return append(uuids, sequenceValue.FindAllString(generatedUUID.ReplaceAllString(text, ""), -1)...)
}

// attribute masks the stored rows, and notes on each the clients that were given
// one of its identifiers. A swapped, repeated or invented ID changes the result.
func attribute(stored []string, replies []harness.Transcript) []string {
	given := map[string][]int{}
	for client, transcript := range replies {
		for _, id := range identifiers(strings.Join(transcript.Rows(), " ")) {
			given[id] = append(given[id], client+1)
		}
	}
	rows := make([]string, len(stored))
	for i, row := range stored {
		rows[i] = mask(row)
		for _, id := range identifiers(row) {
			if clients := given[id]; clients != nil {
				rows[i] += fmt.Sprint(" ", mask(id), " went to ", clients)
			}
		}
	}
	slices.Sort(rows)
	return rows
}

// normalise is every client's Rewrite.
func normalise(message pgproto3.BackendMessage) {
	switch message := message.(type) {
	case *pgproto3.DataRow:
		spellVolatile(message)
	case *pgproto3.ErrorResponse:
		// These two errors are about a session and not a row. No backend has that
		// session's state, so the proxy cannot say where in its source the server raises them.
		if message.Routine == "RevalidateCachedQuery" {
			message.Line = 0
		} else if message.Code == "42501" && (message.Routine == "lastval" || message.Routine == "currval_oid") {
			message.Line, message.Routine = 0, ""
		}
	}
}

// spellVolatile rewrites the binary form of a volatile value as text that mask knows.
func spellVolatile(row *pgproto3.DataRow) {
	for i, value := range row.Values {
		var text string
		switch len(value) {
		case 4:
			text = spellInteger(int64(binary.BigEndian.Uint32(value)))
		case 8:
			text = spellInteger(int64(binary.BigEndian.Uint64(value)))
		case 16:
			if slices.ContainsFunc(value, func(b byte) bool { return b < ' ' || b > '~' }) {
				text = generatedUUID.FindString(fmt.Sprintf("%x-%x-%x-%x-%x", value[:4], value[4:6], value[6:8], value[8:10], value[10:]))
			}
		}
		if text != "" {
			row.Values[i] = fmt.Appendf(nil, "binary(%d) %s", len(value), text)
		}
	}
}

func spellInteger(n int64) string {
	const postgresEpoch = 946684800 // 2000-01-01 in Unix seconds
	if firstID <= n && n <= lastID {
		return fmt.Sprint(n)
	}
	if at := time.Unix(postgresEpoch+n/1e6, 0); time.Since(at).Abs() < 48*time.Hour {
		return at.UTC().Format(time.DateTime)
	}
	return ""
}

// incompressible returns n letters, always the same ones.
func incompressible(n int) string {
	random := rand.New(rand.NewPCG(1, 1))
	letters := make([]byte, n)
	for i := range letters {
		letters[i] = byte('A' + random.IntN(26) + 32*random.IntN(2))
	}
	return string(letters)
}
