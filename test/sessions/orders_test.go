package sessions

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// texts are what random messages prepare. $n is a new number.
var texts = []string{
	"COMMIT", "COMMIT", "ROLLBACK", "", "SELECT 1", "SELECT $n", "SELECT 1/0", "SELEKT", "SELECT generate_series(1, 3)",
	"INSERT INTO keyless VALUES ('$n') RETURNING v", "INSERT INTO keyless VALUES ('$n')", "INSERT INTO t (id, k) VALUES ($n, -1)",
	"SELECT count(*) FROM keyless", "SET work_mem = $n000", "SELECT current_setting('work_mem')",
}

// fragments are the runs of messages from which requests are made. $t is a text, $s a statement's name and $p a portal's.
var fragments = []string{
	"P $s $t", "B $s@$p", "E $p", "E $p 1", "Ds s", "Dp $p", "Cs $s", "Cp $p", "H", "S",
	"P $s $t | B $s@$p | E $p", "P $s $t | B $s@$p | Dp $p | E $p", "P - $t | B | E", "B $s@$p | E $p", "P $s $t | Ds $s",
	"P - BEGIN | B -@$p | E $p | Cp $p | Cs -", // docs/sessions.md says that its portal does not last
}

func pick[T any](random *rand.Rand, list []T) T { return list[random.IntN(len(list))] }

// TestRandomMessageOrders sends the protocol's messages in orders that no driver would, and demands the server's replies.
func TestRandomMessageOrders(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			eachBusyStage(t, func(t *testing.T, s *stage) {
				random, numbers := rand.New(rand.NewPCG(seed, 1)), 0
				fill := func(form string) string {
					numbers++
					form = strings.ReplaceAll(form, "$t", pick(random, texts))
					return strings.NewReplacer("$n", fmt.Sprint(numbers), "$s", pick(random, []string{"-", "-", "s", "z"}),
						"$p", pick(random, []string{"", "", "p"})).Replace(form)
				}
				var lines []line
				for n := range 150 {
					text := fill(pick(random, []string{"> Q $t", "> Q $t", "> Q BEGIN"}))
					if random.IntN(5) > 0 {
						text = ">"
						for range 1 + random.IntN(3) {
							text += " " + fill(pick(random, fragments)) + " |"
						}
						text += " S"
					}
					lines = append(lines, line{where: fmt.Sprint("line ", n), client: "a", text: text, anyAnswer: true})
				}
				playRandom(t, s, lines, false)
			})
		})
	}
}

// TestRandomCancels has cancels land anywhere in a client's transactions. Its replies then say what the server must
// have: each row and setting of a transaction that was reported committed, and nothing of any other.
func TestRandomCancels(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		random, c := rand.New(rand.NewPCG(*firstSeed, 2)), s.proxied.Dial(t)
		var done atomic.Bool
		var cancels sync.WaitGroup
		stop := func() { done.Store(true); cancels.Wait() }
		defer stop()
		cancels.Go(func() {
			for pauses := rand.New(rand.NewPCG(*firstSeed, 3)); !done.Load(); time.Sleep(time.Duration(pauses.IntN(4000)) * time.Microsecond) {
				if err := c.Cancel(s.proxy.Addr); err != nil {
					t.Error(err)
				}
			}
		})
		// run reports whether a statement succeeded, which only a cancel may prevent.
		run := func(sql string) (harness.Transcript, bool) {
			replies := c.Do(pick(random, []harness.Step{harness.Query(sql), harness.Extended(sql)}))
			if replies.Broken() || replies.Code() != "" && replies.Code() != canceled {
				t.Fatalf("%s:\n%v", sql, replies)
			}
			return replies, !replies.Failed()
		}
		var stored []string
		setting := "4MB"
		for n := 1001; n < 1400; n += 2 {
			end := pick(random, []string{"COMMIT", "ROLLBACK"})
			steps := []string{"BEGIN", fmt.Sprintf("INSERT INTO t (k) VALUES (%d)", n)}
			if random.IntN(3) == 0 {
				steps = slices.Insert(steps, 1+random.IntN(2), fmt.Sprint("SET work_mem = ", n))
			}
			var replies harness.Transcript
			ok := true
			for _, sql := range append(steps, end) {
				if replies, ok = run(sql); !ok {
					break
				}
			}
			for replies[len(replies)-1] != "ReadyForQuery I" {
				replies, _ = run("ROLLBACK")
			}
			if ok && end == "COMMIT" {
				if stored = append(stored, strconv.Itoa(n)); len(steps) > 2 {
					setting = fmt.Sprint(n, "kB")
				}
			}
			if replies, ok := run("SHOW work_mem"); ok && replies.Rows()[0] != setting {
				t.Fatalf("work_mem is %s, not %s", replies.Rows()[0], setting)
			}
		}
		if stop(); len(stored) == 0 || !slices.Equal(s.behind.Rows(t, "SELECT k FROM t ORDER BY k"), stored) {
			t.Errorf("committed %v, stored %v", stored, s.behind.Rows(t, "SELECT k FROM t ORDER BY k"))
		}
	})
}
