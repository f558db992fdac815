package workload

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
)

// Describe returns the workload's schema and statements as SQL, and its traffic in comments.
func (w *Workload) Describe() string {
	var text strings.Builder
	fmt.Fprintf(&text, "-- Drivers %s. %d live workflows; payloads of about %d bytes.\n", strings.Join(w.Drivers, ", "), w.Workflows, w.Payload)
	fmt.Fprintf(&text, "-- %.3g%% bad rows, %.3g%% selects, %.3g%% in transactions; %.3g%% of upserts repeat a key. Earlier tables get more rows.\n",
		100*w.Bad, 100*w.Selects, 100*w.Transactions, 100*w.Repeats)
	fmt.Fprintf(&text, "-- The first client logs in with %v and runs %q. Statements between two checks by a pool, or 0: %d.\n", w.Settings(0), w.SetUp(0), w.perUse)
	tables, after := w.definitions()
	for _, sql := range slices.Concat(tables, after) {
		fmt.Fprintf(&text, "%s;\n", sql)
	}
	for table := range w.tables {
		for client := range w.tables[table].inserts {
			fmt.Fprintf(&text, "%s;\n", w.AppendSQL(nil, &Row{Token: record.NewToken(client, 0), Key: Key{Table: int32(table)}}, false))
		}
	}
	if w.Selects > 0 {
		fmt.Fprintf(&text, "%s;\n", w.AppendSQL(nil, &Row{Kind: Select}, false))
	}
	return text.String()
}
