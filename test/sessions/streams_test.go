package sessions

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	streamSize  = 400 << 20
	memoryLimit = 100 << 20
)

// meter counts the bytes that pass through it, and reads the proxy's memory every so often.
type meter struct {
	t           *testing.T
	s           *stage
	bytes, peak int
}

func (m *meter) Write(p []byte) (int, error) {
	const interval = 16 << 20
	if m.bytes += len(p); m.bytes%interval < len(p) {
		m.peak = max(m.peak, m.s.gauge(m.t, "go_memstats_heap_inuse_bytes"))
	}
	return len(p), nil
}

func (m *meter) check(what string) {
	m.t.Helper()
	if m.bytes < streamSize || m.peak == 0 || m.peak > memoryLimit {
		m.t.Fatalf("%s: %d MiB passed, and the proxy's heap reached %d MiB", what, m.bytes>>20, m.peak>>20)
	}
}

func TestLargeResultsStreamInBoundedMemory(t *testing.T) {
	t.Parallel()
	s := busyStage(t, harness.Newest(t))
	for _, sql := range []string{
		"SELECT repeat('x', 1024) FROM generate_series(1, 409600)",
		"SELECT repeat('x', 200 << 20) FROM generate_series(1, 2)",
		"COPY (SELECT repeat('x', 1024) FROM generate_series(1, 409600)) TO STDOUT",
	} {
		c, m := s.proxied.Dial(t), &meter{t: t, s: s}
		harness.Must(t, c.Send(harness.Query(sql)))
		// The client reads nothing until the server has to wait for it.
		harness.Eventually(t, "the server to be held back", func() bool {
			return s.behind.Value(t, `SELECT count(*) FROM pg_stat_activity
				WHERE datname = current_database() AND wait_event = 'ClientWrite'`) == "1"
		})
		s.crowd.shuffle(t)
		_, err := io.CopyN(m, c.Conn, streamSize)
		harness.Must(t, err)
		m.check(sql)
		c.Close()
	}
}

func TestLargeCopyInStreamsInBoundedMemory(t *testing.T) {
	t.Parallel()
	s := busyStage(t, harness.Newest(t))
	c, m := s.proxied.Dial(t), &meter{t: t, s: s}
	c.Query("COPY keyless FROM STDIN WHERE v = 'kept'")
	chunk := bytes.Repeat([]byte(strings.Repeat("x", 1023)+"\n"), 1024)
	for m.bytes < streamSize {
		harness.Must(t, c.Send(harness.Step{&pgproto3.CopyData{Data: chunk}}))
		_, _ = m.Write(chunk)
	}
	m.check("COPY FROM STDIN")
	if replies := c.Do(parseMessages(t, `d kept\n | c`)); !slices.Equal(replies.Lines("CommandComplete"), []string{"COPY 1"}) {
		t.Fatal(replies)
	}
}

// A client may write a long pipeline before it reads anything, as long as the sockets' buffers take the replies.
func TestLongPipeline(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		step := parseMessages(t, "P i INSERT INTO keyless VALUES ($1)")
		for range 3000 {
			step = append(step, harness.Bind("i", strings.Repeat("x", 1000)), harness.Execute(0))
		}
		step = append(step, parseMessages(t, "S | Q SELECT count(*), count(DISTINCT xmin::text) FROM keyless")...)
		c := s.connect(t, asIs)
		s.same(t, "a long pipeline", c.direct.Do(step), c.proxied.Do(step))
	})
}

func TestLargeStatementsAndParameters(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		c, large := s.connect(t, asIs), strings.Repeat("x", 5<<20)
		for _, step := range []harness.Step{
			harness.Extended("SELECT length($1::text)", large),
			harness.Extended("INSERT INTO keyless VALUES ($1) RETURNING length(v)", large),
			harness.Query("INSERT INTO keyless VALUES ('" + large + "') RETURNING length(v)"),
			harness.Query("SELECT length('" + large + "'), set_config('app.secret', 'at the end', false)"),
			harness.Query("SHOW app.secret"),
		} {
			s.same(t, "a large message", c.direct.Do(step), c.proxied.Do(step))
			s.crowd.shuffle(t)
		}
	})
}

// Whatever a client has sent when it vanishes, short of its last byte, nothing is committed and nothing leaks.
func TestClientsThatVanishMidMessage(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		for _, messages := range []string{
			"Q INSERT INTO keyless VALUES ('a')",
			"P - INSERT INTO keyless VALUES ($1) | B - a | E | S",
			"P - SET work_mem = 5000 | B | E | H | P - INSERT INTO keyless SELECT 'a' | B | E | S",
			"Q BEGIN; SELECT pg_advisory_lock(1); INSERT INTO keyless VALUES ('a') | Q COMMIT",
			`Q COPY keyless FROM STDIN | d a\n | d b\n | c`,
		} {
			var stream []byte
			for _, message := range parseMessages(t, messages) {
				var err error
				stream, err = message.Encode(stream)
				harness.Must(t, err)
			}
			for cut := len(stream) - 1; cut > 0; cut -= 3 {
				c := s.proxied.Dial(t)
				_, err := c.Conn.Write(stream[:cut])
				harness.Must(t, err)
				c.Close()
			}
			s.crowd.shuffle(t)
		}
		s.crowd.hush(func() {
			harness.Eventually(t, "every backend to be given back", func() bool {
				return s.gauge(t, "pgcarpool_backends_leased", `class="session"`) == 0
			})
		})
		if got := s.behind.Rows(t, "SELECT pg_advisory_lock(1); SELECT count(*) FROM keyless"); got[1] != "0" {
			t.Fatalf("%s rows were committed", got[1])
		}
	})
}

// The server may write without end while it reads COPY data, so the proxy must move both at once.
func TestNoticesDuringCopyIn(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		const rows = 20_000
		s.behind.Exec(t, "ALTER TABLE keyless ADD CHECK (warn(v) = 1)")
		c := s.proxied.Dial(t)
		c.Query("COPY keyless FROM STDIN")
		data, err := (&pgproto3.CopyData{Data: []byte(strings.Repeat("x", 1000) + "\n")}).Encode(nil)
		harness.Must(t, err)
		data, err = (&pgproto3.CopyDone{}).Encode(bytes.Repeat(data, rows))
		harness.Must(t, err)
		written := make(chan error, 1)
		go func() {
			_, err := c.Conn.Write(data)
			written <- err
		}()
		replies := c.Receive()
		if notices := len(replies.Lines("NoticeResponse")); replies.Failed() || notices != rows {
			t.Fatalf("%d notices, then %s", notices, replies[len(replies)-1])
		}
		harness.Must(t, <-written)
	})
}
