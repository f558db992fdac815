package backend

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A new backend is asked five or six things, each by the code that needs the answer. To a distant server that would be as many round trips.
// So the usual questions go in one write, and script finds their answers waiting. Any other request makes them stale.

// answer is what a script has given.
type answer struct {
	sql  string
	rows [][]string
	err  error
}

// AskAtLogin adds a script that will follow each login of a client's role. It must be called before any dial.
func (d *Dialer) AskAtLogin(sql string) { d.lastQuestion = sql }

// usualQuestions returns the scripts that a login is likely to run, in their order.
func (d *Dialer) usualQuestions(c *Conn, login Login, kind Kind, inspection string) (scripts []string) {
	if !login.KeepsState && c.mayHaveLoginTrigger() {
		scripts = c.discarding()
	}
	if scripts = append(scripts, inspection); c.readsValues(kind) && c.Method == Trust && c.MayBeAtLeast(16) {
		scripts = append(scripts, identitySQL)
	}
	if scripts = append(scripts, replayedSQL); kind == Flushing {
		scripts = append(scripts, fixing(d.flushSettings(c)))
	}
	if kind != Own && d.lastQuestion != "" {
		scripts = append(scripts, d.lastQuestion)
	}
	return scripts
}

// askAhead runs scripts in one round trip, and keeps their answers up to the first that was cancelled.
func (c *Conn) askAhead(scripts []string) error {
	var request []byte
	for _, sql := range scripts {
		request = wire.AppendQuery(request, sql)
	}
	if err := c.Write(request); err != nil {
		return err
	}
	var answers []answer
	for i := 0; i < len(scripts) && !c.broken.Load(); i++ {
		rows, err := c.readRows()
		answers = append(answers, answer{scripts[i], rows, err})
	}
	if i := slices.IndexFunc(answers, func(a answer) bool { return wire.HasCode(a.err, wire.CodeCancelled) }); i >= 0 && !c.broken.Load() {
		answers = answers[:i]
	}
	c.answers = answers
	return nil
}

// script runs statements that may be run again after a cancel.
func (c *Conn) script(sql string) ([][]string, error) {
	if ahead := c.answers; len(ahead) > 0 && ahead[0].sql == sql {
		c.answers = ahead[1:]
		return ahead[0].rows, ahead[0].err
	}
	return c.insist(wire.AppendQuery(nil, sql))
}
