package sessions

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// residentMiB is near the peak just after it, since the runtime gives memory back slowly.
func (s *stage) residentMiB(t *testing.T) int {
	return s.gauge(t, "process_resident_memory_bytes") >> 20
}

func TestShortInsertsThatNameALateParameterCostLittleMemory(t *testing.T) {
	t.Parallel()
	s := quietStage(t, harness.Newest(t))
	clients := make([]*harness.Client, 20)
	for i := range clients {
		clients[i] = s.proxied.Dial(t)
	}
	eachClient(t, clients, func(i int, c *harness.Client) error {
		for n := range 50 {
			sql := fmt.Sprintf("INSERT INTO keyless (c%d_%d) VALUES ($65535)", i, n)
			if replies := c.Do(harness.Extended(sql), harness.Query(sql)); replies.Broken() || replies.Code() == "" {
				return fmt.Errorf("got:\n%v", replies)
			}
		}
		return nil
	})
	if peak := s.residentMiB(t); peak > 200 {
		t.Errorf("the node has used %d MiB", peak)
	}
}

func TestQueryOfManyCommandsCostsLittleMemory(t *testing.T) {
	t.Parallel()
	s := quietStage(t, harness.Newest(t))
	if replies := s.proxied.Dial(t).Query("x;" + strings.Repeat("end;", 4<<20)); replies.Code() != "42601" {
		t.Fatalf("got:\n%v", replies)
	}
	if peak := s.residentMiB(t); peak > 200 {
		t.Errorf("the node has used %d MiB for a query of 16", peak)
	}
}
