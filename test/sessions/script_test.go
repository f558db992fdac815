package sessions

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestScripts plays each script directly and through the proxy, and demands the same replies to every line.
// It plays each twice: with statements as simple queries, and in the extended protocol.
//
// A script starts with "== title". Its lines belong to client a, unless they start with another letter and
// a colon; "#" starts a comment. A line is one of:
//
//	SQL                  a statement; it always goes as a simple query if it has a semicolon
//	> P s SQL | B s | S  protocol messages: see parseMessage
//	! line               the server must answer with an error; without this mark it must not
//	+ line               an insert that must be merged
//	~ text               a difference listed in docs/sessions.md: the proxy may answer the line above with text
//	connect name=value   log in with these startup parameters; otherwise a client logs in at its first line
//	close                drop the connection
//	await                read one message that comes unasked
//	until SQL            wait until the query returns true on new connections to both twins
//	outside SQL          run the statement on both twins, without the proxy
//	admin SQL            the same, as a superuser
//	undisturbed          as the first line: play on a server of its own, where no other test's DDL drops cached plans
//	before N             as the first line: the script needs a major version of PostgreSQL below N
//	pins N               wait until N backends are pinned
func TestScripts(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scripts", err)
	}
	for _, path := range paths {
		for _, sc := range readScripts(t, path) {
			for _, protocol := range sc.protocols() {
				t.Run(strings.TrimSuffix(filepath.Base(path), ".txt")+"/"+sc.title+"/"+protocol, func(t *testing.T) {
					t.Parallel()
					harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
						play(t, busyStage(t, sc.server(t, install)), sc.lines, protocol == "extended")
					})
				})
			}
		}
	}
}

type script struct {
	title       string
	lines       []line
	undisturbed bool
	before      int
}

func (sc script) server(t *testing.T, install localpg.Install) *harness.Postgres {
	if sc.before != 0 && install.Major >= sc.before {
		t.Skipf("PostgreSQL %d has dropped what this script is about", sc.before)
	}
	if !sc.undisturbed {
		return harness.Shared(t, install)
	}
	return harness.StartCopy(t, localpg.Options{Install: install, Settings: map[string]string{"autovacuum": "off", "fsync": "off"}})
}

type line struct {
	where  string
	client string
	text   string
	// Part of the answer that the proxy is documented to give instead of the server's.
	instead string
	// With neither mark, the server must not answer with an error, unless any answer will do.
	fails, merges, anyAnswer bool
}

func (l line) String() string { return fmt.Sprintf("%s: %s: %s", l.where, l.client, l.text) }

func readScripts(t *testing.T, path string) (scripts []script) {
	text, err := os.ReadFile(path)
	harness.Must(t, err)
	for i, row := range strings.Split(string(text), "\n") {
		if title, ok := strings.CutPrefix(row, "== "); ok {
			scripts = append(scripts, script{title: title})
			continue
		} else if row == "" || row[0] == '#' {
			continue
		}
		last := &scripts[len(scripts)-1]
		if instead, ok := strings.CutPrefix(row, "~ "); ok {
			last.lines[len(last.lines)-1].instead = instead
		} else if major, ok := strings.CutPrefix(row, "before "); ok {
			last.before, err = strconv.Atoi(major)
			harness.Must(t, err)
		} else if row == "undisturbed" {
			last.undisturbed = true
		} else {
			last.lines = append(last.lines, parseLine(fmt.Sprint(path, ":", i+1), row))
		}
	}
	return scripts
}

func parseLine(where, row string) line {
	l := line{where: where, client: "a", text: row}
	if len(row) > 3 && row[1:3] == ": " {
		l.client, l.text = row[:1], row[3:]
	}
	l.text, l.fails = strings.CutPrefix(l.text, "! ")
	l.text, l.merges = strings.CutPrefix(l.text, "+ ")
	return l
}

// protocols leaves out the second play for a script that spells out its messages.
func (sc script) protocols() []string {
	if slices.ContainsFunc(sc.lines, func(l line) bool { return l.text[0] == '>' }) {
		return []string{"messages"}
	}
	return []string{"simple", "extended"}
}

// player holds the clients of one play of a script.
type player struct {
	*stage
	clients  map[string]pair
	extended bool
}

// play runs the lines with the crowd in between, and checks that the clients leave nothing behind.
func play(t *testing.T, s *stage, lines []line, extended bool) {
	p := player{s, map[string]pair{}, extended}
	for _, l := range lines {
		p.do(t, l)
		if s.crowd != nil {
			s.crowd.shuffle(t)
		}
		if t.Failed() && l.anyAnswer {
			t.FailNow() // in a random script, what follows a difference means nothing
		}
	}
	for name := range p.clients {
		p.close(name)
	}
	s.awaitPins(t, 0)
	if s.crowd != nil {
		s.crowd.shuffle(t)
		s.crowd.stopped.Store(true)
	}
}

func (p player) do(t *testing.T, l line) {
	switch verb, rest, _ := strings.Cut(l.text, " "); verb {
	case "connect":
		p.clients[l.client] = p.connect(t, func(db harness.Target) harness.Target { return withParameters(db, rest) })
	case "close":
		p.close(l.client)
	case "await":
		c := p.client(t, l.client)
		p.same(t, l, harness.Transcript{c.direct.Next()}, harness.Transcript{c.proxied.Next()})
	case "until":
		for _, db := range []harness.Target{p.direct, p.behind} {
			harness.Eventually(t, l.String(), func() bool { return db.Value(t, rest) == "t" })
		}
	case "outside":
		p.direct.Exec(t, rest)
		p.behind.Exec(t, rest)
	case "admin":
		p.direct.As("postgres", "").Exec(t, rest)
		p.behind.As("postgres", "").Exec(t, rest)
	case "pins":
		n, err := strconv.Atoi(rest)
		harness.Must(t, err)
		p.awaitPins(t, n)
	case ">":
		p.exchange(t, l, parseMessages(t, rest))
	default:
		if p.extended && !strings.Contains(l.text, ";") {
			p.exchange(t, l, harness.Extended(l.text))
		} else {
			p.exchange(t, l, harness.Query(l.text))
		}
	}
}

// withParameters applies name=value pairs, which are separated by " | ".
func withParameters(db harness.Target, list string) harness.Target {
	for parameter := range strings.SplitSeq(list, " | ") {
		if name, value, ok := strings.Cut(parameter, "="); name == "user" {
			db = db.As(value, "")
		} else if ok {
			db = db.With(name, value)
		}
	}
	return db
}

func (p player) client(t *testing.T, name string) pair {
	if _, ok := p.clients[name]; !ok {
		p.clients[name] = p.connect(t, asIs)
	}
	return p.clients[name]
}

func (p player) close(name string) {
	p.clients[name].direct.Close()
	p.clients[name].proxied.Close()
	delete(p.clients, name)
}

func (p player) exchange(t *testing.T, l line, step harness.Step) {
	c := p.client(t, l.client)
	want := c.direct.Do(step)
	if want.Failed() != l.fails && !l.anyAnswer {
		t.Fatalf("%v: the script is wrong about the server, which says:\n%v", l, want)
	}
	if !l.merges || harness.UsersLimits {
		if got := c.proxied.Do(step); l.instead == "" || !strings.Contains(got.String(), l.instead) {
			p.same(t, l, want, got)
		}
		return
	}
	p.crowd.hush(func() {
		before := p.proxy.Metrics(t)
		p.same(t, l, want, c.proxied.Do(step))
		if since := p.proxy.Metrics(t).Since(before); since.Inserts("merged") == 0 {
			t.Errorf("%v: not merged (%d passed, %d replayed, %d flushes rolled back)",
				l, since.Inserts("passed"), since.Inserts("replayed"), since.Flushes("rolled_back"))
		}
	})
}
