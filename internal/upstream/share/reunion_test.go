package share

import (
	"testing"
	"time"
)

func TestFirstNodeAtANewServerLeavesRoomForTheOthers(t *testing.T) {
	var r reunion
	nodes, claim := 1, leastAutomatic
	for _, census := range []struct {
		what               string
		second, generation int
		nodes, claims      int
	}{
		{"the first", 0, 1, 3, 30},
		{"a node has died", 1, 1, 2, 45},
		{"it is back", 2, 1, 3, 30},
		{"alone after a restart", 3, 2, 1, 30},
		{"one other is back", 4, 2, 2, 30},
		{"alone after a second restart", 7, 3, 1, 30},
		{"one other is back again", 11, 3, 2, 30},
		{"the third has stayed away", 12, 3, 2, 45},
	} {
		now := time.Unix(int64(census.second), 0)
		r.note(uint64(census.generation), nodes, claim, now)
		nodes = census.nodes
		if claim = min(90/nodes, r.most(nodes, now)); claim != census.claims {
			t.Errorf("%s: it claims %d, want %d", census.what, claim, census.claims)
		}
	}
}
