package share

import (
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// Holdings are the backends that a process cannot give up.
type Holdings struct {
	Held, Senders      int
	InDatabase, OfRole map[string]int // pins
}

// Holdings returns those of this process, which has a ledger.
func (n *Node) Holdings(l *ledger.Ledger) Holdings {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := Holdings{l.Held(), n.senders, map[string]int{}, map[string]int{}}
	for g := range l.Groups() {
		h.InDatabase[g.Key().Database] += g.Pins()
		h.OfRole[g.Key().User] += g.Pins()
	}
	return h
}

// Vet returns an error if config lowers a limit so far that the pins would shut all other clients out. A reload ends no client.
// holdings returns those of each of the node's processes.
func (n *Node) Vet(config Config, holdings func() []Holdings) error {
	n.mu.Lock()
	present, rescues := n.config, n.rescues
	n.mu.Unlock()
	lowers := func(from, to int) bool { return to > 0 && (from == 0 || to < from) }
	shrinks := lowers(present.Backends, config.Backends)
	if !shrinks && !lowers(present.Database, config.Database) && !lowers(present.Role, config.Role) {
		return nil
	}
	var held, senders, least int
	inDatabase, ofRole := map[string]int{}, map[string]int{}
	processes := holdings()
	for _, h := range processes {
		size := max(h.Held+leastAutomatic, LeastGiven)
		for r := ledger.RoomIn(size, rescues); r.Clients+r.Spare <= h.Held; r = ledger.RoomIn(size, rescues) {
			size++
		}
		held, senders, least = held+h.Held, senders+h.Senders, least+size+h.Senders
		for name, count := range h.InDatabase {
			inDatabase[name] += count
		}
		for name, count := range h.OfRole {
			ofRole[name] += count
		}
	}
	if shrinks && held > 0 && config.Backends < least {
		return fmt.Errorf("max-backends: must be at least %d while pinned clients and listeners hold %d backends; see SHOW PINS", least, held)
	}
	if shrinks && len(processes) > 1 && config.Backends < least {
		return fmt.Errorf("max-backends: must be at least %d while the node has %d processes, after upgrades", least, len(processes))
	}
	if shrinks && config.Backends < 4*senders {
		return fmt.Errorf("max-backends: must be at least %d while the node has %d replication connections", 4*senders, senders)
	}
	above := func(setting string, from, to int, pins map[string]int) error {
		for name, count := range pins {
			if lowers(from, to) && to <= count {
				return fmt.Errorf("%s: must be above %d while %q has that many pinned clients; see SHOW PINS", setting, count, name)
			}
		}
		return nil
	}
	if err := above("max-database-backends", present.Database, config.Database, inDatabase); err != nil {
		return err
	}
	return above("max-role-backends", present.Role, config.Role, ofRole)
}
