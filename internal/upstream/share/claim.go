package share

// LeastGiven is the least max-backends: a flush, a look-up, a pin and another session.
const LeastGiven = 4

// The bounds of a budget that is sized from the server.
const (
	leastAutomatic = 3   // a look-up, a flush and a session
	MostAutomatic  = 100 // more would only queue inside the server
	uncountedSize  = 24  // if the server's connections cannot be counted; three nodes fit its default
)

// claim is the size of a budget that is shared with other nodes. A node first shows a claim, and uses it only if
// it still fits when it counts again. So of two that grow at the same moment, at least one sees the other.
type claim struct{ shown, granted int }

// revised returns the claim after a census, taken with c on show, that found room for size backends.
func (c claim) revised(size int) claim {
	size = max(size, leastAutomatic)
	return claim{shown: size, granted: min(size, c.shown)}
}

// OfEach returns the budget of each of a number of nodes that have no backend yet and no max-backends.
func OfEach(server Connections, nodes int) int {
	return max(leastAutomatic, min(room(server, 0)/nodes, MostAutomatic))
}

// room returns how many backends all nodes may have together, of which they hold some. It leaves a tenth
// of the server for direct logins, but gives up none that they hold: direct clients could take them all.
func room(server Connections, held int) int {
	direct := max(0, server.InUse-held)
	return max(held, server.Allowed-max(3, server.Allowed/10)-direct)
}

// shareOf returns a node's equal share of the room, and how much of the room the others leave free.
// One with a max-backends is left that many, up to an equal share, or what it holds.
func shareOf(server Connections, holds int, others map[string]other) (share, free int) {
	nodes, held, taken := 1, holds, 0
	var fixed []other
	for _, other := range others {
		if other.peer && other.claims > 0 {
			nodes, held, taken = nodes+1, held+other.holds, taken+max(other.holds, other.claims)
		} else if other.peer && other.most > 0 {
			fixed, held = append(fixed, other), held+other.holds
		}
	}
	all := room(server, held)
	equal := all / (nodes + len(fixed))
	for _, other := range fixed {
		all -= max(other.holds, min(other.most, equal))
	}
	return min(all/nodes, MostAutomatic), all - taken
}
