package merge

// turns keeps one table's replays from taking every backend that replays may
// have. They would hold them for as long as that table is locked, and other
// tables' bad rows would get no answer. Tables whose OIDs collide share their turns.
type turns [1024]chan struct{}

// init gives each table three quarters of the given number of backends.
func (t *turns) init(backends int) {
	n := max(1, backends*3/4)
	for i := range t {
		t[i] = make(chan struct{}, n)
		for range n {
			t[i] <- struct{}{}
		}
	}
}

// takeTurn waits until a row of s may be replayed. If the client stops waiting, it sets c.result.
func (c *Client) takeTurn(s *shape) {
	free := c.engine.turns[int(s.plan.Table.OID)%len(c.engine.turns)]
	if stop := c.waiter.wait(free); stop != nil {
		c.result = *stop
		return
	}
	c.turn = free
}

// Replayed must be called when the replay that Insert asked for has ended.
// At any other time it does nothing.
func (c *Client) Replayed() {
	if c.turn != nil {
		c.turn <- struct{}{}
		c.turn = nil
	}
}
