package operation

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

var describeEvent = harness.Step{harness.Parse("", "INSERT INTO events (n) VALUES ($1) RETURNING *"), harness.DescribeStatement(""), harness.Sync()}

// wantDescribed has all clients describe that insert, and compares their answers with a direct one's.
func (c dockedCrowd) wantDescribed(t *testing.T) {
	t.Helper()
	want := c.direct.Dial(t).Do(describeEvent).String()
	c.send(t, describeEvent)
	for _, client := range c.clients {
		if got := client.Receive().String(); got != want {
			t.Fatalf("got:\n%s\nwant:\n%s", got, want)
		}
	}
}

// dockDescribing returns clients that are docked although they have just described.
func dockDescribing(t *testing.T) dockedCrowd {
	c := dock(t, newSite(t))
	harness.Eventually(t, "the clients to stay docked", func() bool {
		c.park(t)
		c.console.Exec(t, "RESUME")
		for _, client := range c.clients {
			wantCode(t, client.Receive(), "")
		}
		c.wantDescribed(t)
		c.wantDescribed(t)
		return int(c.Metrics(t).Sum("pgcarpool_docked_connections")) == len(c.clients)
	})
	return c
}

func TestDockedClientsDescriptionFollowsDDL(t *testing.T) {
	t.Parallel()
	for _, ddl := range []string{"ALTER TABLE events ADD note text", "ALTER TABLE events ALTER n TYPE int", "DROP TABLE events"} {
		c := dockDescribing(t)
		c.direct.Exec(t, ddl)
		c.wantDescribed(t)
	}
}

func TestDockedClientCanCancelItsDescription(t *testing.T) {
	t.Parallel()
	c := dockDescribing(t)
	c.console.Exec(t, "PAUSE")
	c.send(t, describeEvent)
	answered := make(chan harness.Transcript, 1)
	go func() { answered <- c.clients[0].Receive() }()
	harness.Eventually(t, "the cancel to come behind its request", func() bool {
		harness.Must(t, c.clients[0].Cancel(c.Addr))
		return len(answered) > 0
	})
	wantCode(t, <-answered, "57014")
	c.console.Exec(t, "RESUME")
	for _, client := range c.clients[1:] {
		wantCode(t, client.Receive(), "")
	}
}
