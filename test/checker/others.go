package main

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

// connect logs in through any node, or records the failure.
func (c *client) connect(database string) bool {
	c.node, c.serial = c.random.IntN(len(site.nodes)), int(sessions.Add(1))
	var failed *step
	url := fmt.Sprintf("postgres://%s:secret@%s/%s?sslmode=%s", pick(c.random, "alice", "bob"), address(site.nodes[c.node].port), database, sslMode())
	if c.session, failed = dial(url, pick(c.random, "simple", "unnamed")); failed != nil {
		c.begin("login").Steps = []*step{failed}
		time.Sleep(200 * time.Millisecond)
	}
	return failed == nil
}

// listen records the notifications of one session after another. A session that is not ended asks for its channels now and then.
func (c *client) listen(stop *atomic.Bool) {
	for !stop.Load() {
		if !c.connect(either(c.upstream == "", "postgres", c.upstream)) {
			continue
		}
		c.pin = &pin{}
		a := c.begin("listen")
		a.Listened = c.command(a, either(c.style == "simple" && c.random.IntN(2) == 0, "SELECT 2; LISTEN news", "LISTEN news"))
		c.pin.Held = a.Listened
		for end := now() + time.Duration(c.random.IntN(40_000))*time.Millisecond; a.Listened && c.ended == "" && now() < end && !stop.Load(); {
			if c.random.IntN(4) == 0 {
				c.replied = min(c.replied, c.actions[len(c.actions)-1].last().Sent)
				c.ask("channels", []string{"news"}, statement{sql: "SELECT pg_listening_channels()"})
				if st := c.actions[len(c.actions)-1].last(); st.ok() && st.Results[0].Values == nil {
					c.await(5 * time.Second) // the answer is wrong; the record shows whether the session's end follows
				}
			} else {
				c.await(500 * time.Millisecond)
			}
		}
		a.heard, a.HeardAll, c.pin = c.heard, c.ended == "" && stop.Load(), nil
		c.conn.Close()
	}
}

// await takes notifications for a while, and records it if the session ends.
func (c *client) await(span time.Duration) {
	st := &step{Command: "(idle)", Since: c.actions[len(c.actions)-1].last().Since} // a loss during a request is told behind it
	for c.conn.SetDeadline(time.Now().Add(span)); ; {
		message, err := c.wire.Receive()
		switch m := message.(type) {
		case *pgproto3.NotificationResponse:
			c.hear(m)
		case *pgproto3.ErrorResponse:
			st.Code, st.Message, st.Fatal = m.Code, m.Message, m.Severity != "ERROR"
			c.conn.SetDeadline(time.Now().Add(closeWait))
		case nil:
			if st.End = c.ending(err); st.End != "silent" || st.Code != "" {
				st.Sent, st.Done, st.Then, c.ended = now(), now(), st.End, st.End
				c.begin("idle").Steps = []*step{st}
			}
			return
		}
	}
}

func (s *session) hear(m *pgproto3.NotificationResponse) {
	var h heard
	_, _ = fmt.Sscanf(m.Payload, `{"id" : %d, "token" : "~%d"}`, &h.ID, &h.Token)
	s.heard = append(s.heard, h)
}

// readStandby asks a standby upstream for the largest ID, and now and then tries to write there.
func (c *client) readStandby(stop *atomic.Bool) {
	for !stop.Load() {
		if !c.connect("reads") {
			continue
		}
		for life := c.random.IntN(4000); life > 0 && c.ended == "" && !stop.Load(); life-- {
			if c.random.IntN(4) == 0 {
				c.command(c.begin("misplaced"), "INSERT INTO log (note) VALUES ('misplaced')")
			} else {
				c.command(c.begin("replica"), "SELECT max(id), pg_is_in_recovery() FROM public.event")
			}
			time.Sleep(5 * time.Millisecond)
		}
		c.conn.Close()
	}
}

// rival writes hot keys straight to the primary, and waits for neither disk nor standby. So whatever it is told is uncertain.
func (c *client) rival(stop *atomic.Bool) {
	for !stop.Load() {
		c.node, c.serial = -1, int(sessions.Add(1))
		if c.session, _ = dial(site.url()+"&synchronous_commit=off", "unnamed"); c.session == nil {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		for c.ended == "" && !stop.Load() {
			a, kind := c.begin("rival"), pick(c.random, "task", "job", "fresh")
			key := c.hotKey(kind)
			if kind == "fresh" { // the one that a client will want next
				key = int(shared[""].fresh.Load()) + 1 + c.random.IntN(4)
			}
			c.add(a, &step{Commits: true}, c.keyed(c.newWrite(a, kind), key))
			c.finish(a)
			time.Sleep(*think)
		}
		c.conn.Close()
	}
}

func number(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}

// probe asks the nodes for /healthz, each time on a new connection.
func (c *client) probe(stop *atomic.Bool) {
	web := &http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true}}
	for ; !stop.Load(); time.Sleep(5 * time.Millisecond) {
		c.node = c.random.IntN(len(site.nodes))
		st := &step{Since: now(), Sent: now(), End: "I"}
		if response, err := web.Get("http://" + address(site.nodes[c.node].port+1) + "/healthz"); err != nil {
			st.End, st.Message = "reset", err.Error()
		} else if response.Body.Close(); response.StatusCode != http.StatusOK {
			st.Code = response.Status
		}
		st.Done, c.begin("health").Steps = now(), []*step{st}
	}
}

// prepare writes a row in a transaction that commits in two phases. What is prepared is always committed, so the PREPARE decides.
func (c *client) prepare() {
	a, st := c.begin("transaction"), &step{Command: "BEGIN"}
	w := c.newWrite(a, "log")
	c.add(a, st, statement{sql: "BEGIN"}, c.plain(w, st))
	if a.TwoPhase = true; c.finish(a) {
		sql := fmt.Sprintf("PREPARE TRANSACTION '%d'", w.Token)
		if c.read(c.add(a, &step{Command: "PREPARE TRANSACTION", Commits: true}, statement{sql: sql})) {
			c.command(c.begin("finish"), fmt.Sprintf("COMMIT PREPARED '%d'", w.Token))
		}
	} else if c.ended == "" && c.status != "I" {
		c.command(a, "ROLLBACK")
	}
	c.drawn = nil
}

// sweep commits the prepared transactions that their clients have left, and notes when it found each.
func (in *injector) sweep(age string) {
	for _, url := range []string{in.url(), serverURL(sideServer)} {
		found := now()
		rows, _ := query(url, "SELECT gid FROM pg_prepared_xacts WHERE prepared < now() - interval '"+age+"'")
		for _, row := range rows {
			in.record.Swept[number(string(row[0]))] = found
			_, _ = query(url, "COMMIT PREPARED '"+string(row[0])+"'")
		}
	}
}
