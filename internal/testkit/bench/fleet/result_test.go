package fleet

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
)

func TestBystandersLeaveOutTheVictimsClientsEvenAfterTheyMove(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	logs := []*record.Log{{Clients: []record.Client{
		{Connects: []record.Connect{{Node: 1}, {Node: 0}}, Attempts: record.Attempts{
			{Done: 900 * ms, Node: 1, Outcome: record.Uncertain},
			{Due: 1000 * ms, Done: 1500 * ms},
		}},
		{Connects: []record.Connect{{Node: 0}}, Attempts: record.Attempts{
			{Done: 2 * ms},
			{Due: 10 * ms, Done: 11 * ms, Outcome: record.Failed, Code: record.CodeOf("23505")},
			{Due: 1000 * ms, Done: 1001 * ms, Outcome: record.Failed, Code: record.CodeOf("53300")},
		}},
	}}}
	b := bystanders(logs, 1, scenario.Timing{Duration: 2 * time.Second, Every: time.Second})
	if b.Clients != 1 || b.Errors != 1 || len(b.Timeline) != 2 || b.Timeline[0].Latency(99) != 2*ms || b.Timeline[1].Latency(99) != ms {
		t.Error(b)
	}
	if len(logs[0].Clients) != 2 || logs[0].Clients[0].Connects[0].Node != 1 {
		t.Error("the record was changed")
	}
}
