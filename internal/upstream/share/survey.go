package share

import (
	"context"
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Survey is a census by a process that is no node.
type Survey struct {
	Connections     // InUse lacks the asker's own, and those that nodes hold
	Nodes, Held int // the running nodes of the asker's role, and their backends
}

// TakeSurvey shows nothing to the nodes.
func TakeSurvey(ctx context.Context, conn *backend.Conn) (Survey, error) {
	rows, err := conn.Query(ctx, censusSQL, "{}")
	if err != nil {
		return Survey{}, fmt.Errorf("count the server's connections: %w", err)
	}
	c, err := readCensus(rows)
	s := Survey{Connections: c.Connections}
	for _, node := range c.others("(no node)") {
		if node.peer {
			s.Nodes, s.Held = s.Nodes+1, s.Held+node.holds
		}
	}
	s.InUse = max(0, s.InUse-1-s.Held)
	return s, err
}
