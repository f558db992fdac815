package pool

import "fmt"

// Holdings are the backends that a process cannot give up.
type Holdings struct {
	Held, Senders      int
	InDatabase, OfRole map[string]int // pins
}

// Holdings returns this process's.
func (p *Pool) Holdings() Holdings {
	p.mu.Lock()
	defer p.unlock()
	h := Holdings{p.budget.held(), p.senders, map[string]int{}, map[string]int{}}
	for key, g := range p.groups {
		h.InDatabase[key.database] += g.pinned
		h.OfRole[key.user] += g.pinned
	}
	return h
}

// Vet returns an error if config lowers a limit so far that the pins would shut all other clients out. A reload ends no client.
// kin returns the holdings of the node's other processes.
func (p *Pool) Vet(config Config, kin func() []Holdings) error {
	p.mu.Lock()
	present, configured, rescues := p.config, p.configured, p.budget.rescues
	p.unlock()
	lowers := func(from, to int) bool { return to > 0 && (from == 0 || to < from) }
	shrinks := lowers(configured, config.MaxBackends)
	if !shrinks && !lowers(present.DatabaseBackends, config.DatabaseBackends) && !lowers(present.RoleBackends, config.RoleBackends) {
		return nil
	}
	var held, senders, least int
	inDatabase, ofRole := map[string]int{}, map[string]int{}
	processes := append(kin(), p.Holdings())
	for _, h := range processes {
		smallest := budget{size: max(h.Held+leastAutomatic, leastGiven), rescues: rescues}
		for smallest.forClients()+smallest.spare() <= h.Held {
			smallest.size++
		}
		held, senders, least = held+h.Held, senders+h.Senders, least+smallest.size+h.Senders
		for name, n := range h.InDatabase {
			inDatabase[name] += n
		}
		for name, n := range h.OfRole {
			ofRole[name] += n
		}
	}
	if shrinks && held > 0 && config.MaxBackends < least {
		return fmt.Errorf("max-backends: must be at least %d while pinned clients and listeners hold %d backends; see SHOW PINS", least, held)
	}
	if shrinks && len(processes) > 1 && config.MaxBackends < least {
		return fmt.Errorf("max-backends: must be at least %d while the node has %d processes, after upgrades", least, len(processes))
	}
	if shrinks && config.MaxBackends < 4*senders {
		return fmt.Errorf("max-backends: must be at least %d while the node has %d replication connections", 4*senders, senders)
	}
	above := func(setting string, from, to int, pins map[string]int) error {
		for name, n := range pins {
			if lowers(from, to) && to <= n {
				return fmt.Errorf("%s: must be above %d while %q has that many pinned clients; see SHOW PINS", setting, n, name)
			}
		}
		return nil
	}
	if err := above("max-database-backends", present.DatabaseBackends, config.DatabaseBackends, inDatabase); err != nil {
		return err
	}
	return above("max-role-backends", present.RoleBackends, config.RoleBackends, ofRole)
}
