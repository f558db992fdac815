package sessions

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each transaction follows another client's plans. At each slash comes a Flush, and then perhaps a cancel, a migration or another's commit.
func TestNoMessageBoundaryShowsAHiddenStatement(t *testing.T) {
	const (
		prepare = "P unused TABLE child | P kept SELECT count(*) FROM keyless | P dated SELECT count(*) FROM stamped WHERE at < '2020-01-01' | " +
			"P code SELECT stateless(count(*)::int) FROM t | S | Q PREPARE made AS SELECT count(*) FROM audited | Q SELECT nextval('spare')"
		migrate = "LOCK %[1]s NOWAIT; ALTER TABLE %[1]s SET (fillfactor = 90)"
	)
	statements := []string{
		"SELECT stateless(1)", runCommand, "SELECT count(*) FROM keyless", "LOCK keyless", "SET LOCAL work_mem = '8MB'", "SET LOCAL ROLE other",
		"SET LOCAL TimeZone = 'Asia/Tokyo'", "SHOW work_mem", "SELECT lastval()", "SAVEPOINT s", "COMMIT AND CHAIN", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
		"UPDATE t SET v = warn(v)",
	}
	moves := []string{"B kept / E", "B dated / E", "B code / E", "Ds kept | B kept / E", "Cs unused", "P - EXECUTE made | B | E", "P - EXECUTE kept | B | E"}
	for _, sql := range statements {
		moves = append(moves, "P - "+sql+" / B / E")
	}
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		watchers, other := pair{s.direct.Dial(t), s.behind.Dial(t)}, s.proxied.Dial(t)
		beside := func(sql string) (direct, proxied harness.Transcript) {
			return watchers.direct.Query(sql), watchers.proxied.Query(sql)
		}
		beside(createReport + "; GRANT ALL ON report TO other")
		for seed := range uint64(60) {
			random, c := rand.New(rand.NewPCG(seed, 1)), s.connect(t, asIs)
			s.same(t, prepare, c.direct.Do(parseMessages(t, prepare)), c.proxied.Do(parseMessages(t, prepare)))
			messages := pick(random, []string{
				"Q BEGIN ISOLATION LEVEL REPEATABLE READ", "P - BEGIN ISOLATION LEVEL REPEATABLE READ / B / E", "Q BEGIN", "P - SHOW work_mem / B / E",
				"Q SET TimeZone = 'Asia/Seoul' / Q BEGIN ISOLATION LEVEL REPEATABLE READ",
			})
			for range 4 {
				messages += " / " + pick(random, moves)
			}
			other.MustQuery(t, "SELECT stateless(1)")
			var played []string
			forgets := false
			for message := range strings.SplitSeq(messages+" / S / Q ROLLBACK", " / ") {
				played = append(played, message)
				forgets = forgets || strings.Contains(message, "lastval") && strings.Contains(strings.Join(played, " "), runCommand)
				step := parseMessages(t, message+" | H")
				replies := c.direct.Do(step)
				got := c.proxied.Do(step)
				if forgets && message == "E" && got.Code() == "55000" { // unreadable code may have discarded the value
					break
				}
				if s.same(t, played, replies, got); replies.Failed() {
					break
				}
				if want, got := beside(heldSQL); !slices.Equal(want.Rows(), got.Rows()) {
					t.Errorf("after %q the client holds %q, and directly %q", played, got.Rows(), want.Rows())
					break
				}
				switch random.IntN(4) {
				case 0:
					played = append(played, "a cancel")
					harness.Must(t, c.proxied.Cancel(s.proxy.Addr)) // a server ignores one while it waits for a message
				case 1:
					played = append(played, fmt.Sprintf(migrate, pick(random, []string{"child", "stamped", "t", "audited"})))
					want, got := beside(played[len(played)-1])
					s.same(t, played, want, got)
				case 2:
					played = append(played, "a commit")
					want, got := beside("LOCK keyless IN ROW EXCLUSIVE MODE NOWAIT; INSERT INTO keyless VALUES ('beside')")
					s.same(t, played, want, got)
				}
			}
			c.direct.Do(parseMessages(t, "S | Q ROLLBACK"))
			c.proxied.Do(parseMessages(t, "S | Q ROLLBACK"))
			c.direct.Close()
			c.proxied.Close()
		}
	})
}
