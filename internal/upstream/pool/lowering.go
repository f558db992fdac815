package pool

import "fmt"

// Vet returns an error if config lowers a limit so far that the pins would shut all other clients out. A reload ends no client.
func (p *Pool) Vet(config Config) error {
	p.mu.Lock()
	defer p.unlock()
	lowers := func(from, to int) bool { return to > 0 && (from == 0 || to < from) }
	if held := p.budget.held(); held > 0 && lowers(p.configured, config.MaxBackends) {
		smallest := budget{size: held + leastAutomatic, rescues: p.budget.rescues}
		for smallest.forClients()+smallest.spare() <= held {
			smallest.size++
		}
		if least := smallest.size + p.senders; config.MaxBackends < least {
			return fmt.Errorf("max-backends: must be at least %d while pinned clients and listeners hold %d backends; see SHOW PINS", least, held)
		}
	}
	if lowers(p.configured, config.MaxBackends) && config.MaxBackends < 4*p.senders {
		return fmt.Errorf("max-backends: must be at least %d while the node has %d replication connections", 4*p.senders, p.senders)
	}
	inDatabase, ofRole := map[string]int{}, map[string]int{}
	for key, g := range p.groups {
		inDatabase[key.database] += g.pinned
		ofRole[key.user] += g.pinned
	}
	above := func(setting string, from, to int, pins map[string]int) error {
		for name, n := range pins {
			if lowers(from, to) && to <= n {
				return fmt.Errorf("%s: must be above %d while %q has that many pinned clients; see SHOW PINS", setting, n, name)
			}
		}
		return nil
	}
	if err := above("max-database-backends", p.config.DatabaseBackends, config.DatabaseBackends, inDatabase); err != nil {
		return err
	}
	return above("max-role-backends", p.config.RoleBackends, config.RoleBackends, ofRole)
}
