package sessions

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of the random tests")
	seeds     = flag.Uint64("seeds", 6, "how many seeds each of them plays")
)

// moves are the lines from which random scripts are made. $c is the client's letter, and $n a new number.
// None waits for another client, and none fails after it has drawn from a sequence.
var moves = strings.Split(strings.TrimSpace(`
BEGIN
COMMIT
COMMIT
ROLLBACK
ROLLBACK
COMMIT AND CHAIN
SAVEPOINT one
ROLLBACK TO one
RELEASE one
SELECT 1/0
SELECT 1
SET work_mem = $n000
SET LOCAL work_mem = $n000
RESET work_mem
SET TIME ZONE 'Asia/Tokyo'
SET application_name = 'name $n'
SET app.secret = '$n'
SELECT set_config('app.secret', '$n', true)
SELECT set_secret('$n')
SET search_path = extra, public
RESET search_path
SET ROLE other
RESET ROLE
RESET ALL
DISCARD ALL
DISCARD SEQUENCES
SELECT current_user, current_setting('work_mem'), current_setting('app.secret', true), current_setting('search_path')
SELECT current_setting('TimeZone'), current_setting('application_name')
INSERT INTO t (k) VALUES ($n) RETURNING id
INSERT INTO t (k) VALUES ($n) RETURNING id
INSERT INTO t (k) SELECT $n
INSERT INTO stamped (at) VALUES ('2020-01-01') RETURNING *
SELECT nextval('spare')
SELECT lastval()
SELECT lastval() + 0
SELECT currval('public.t_id_seq')
SELECT currval('spare')
PREPARE s AS SELECT $n
EXECUTE s
DEALLOCATE s
DEALLOCATE ALL
> P s SELECT $n | S
> P s INSERT INTO keyless VALUES ('$n') RETURNING v | Ds s | S
> B s | Dp | E | S
> Cs s | S
> P - SELECT $n | S
> B | E | S
> P - SET work_mem = $n000 | B | E | B s | E | S
SELECT pg_try_advisory_lock(ascii('$c'))
SELECT pg_advisory_unlock(ascii('$c'))
SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;
DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 9)
FETCH held
CLOSE held
CREATE TEMP TABLE scratch AS SELECT $n AS n
SELECT n FROM scratch
DROP TABLE scratch
LISTEN own_$c
UNLISTEN own_$c
NOTIFY own_$c, '$n'
`), "\n")

// TestRandomSessions plays random scripts for two clients. A failure shows the script.
func TestRandomSessions(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			eachBusyStage(t, func(t *testing.T, s *stage) {
				playRandom(t, s, randomScript(rand.New(rand.NewPCG(seed, 0))), seed%2 == 0)
			})
		})
	}
}

func playRandom(t *testing.T, s *stage, lines []line, extended bool) {
	defer func() {
		if t.Failed() {
			t.Logf("the script:\n%s", strings.ReplaceAll(fmt.Sprint(lines), " line ", "\nline "))
		}
	}()
	play(t, s, lines, extended)
}

func randomScript(random *rand.Rand) (lines []line) {
	numbers := 0
	move := func(client string) string {
		numbers++
		return strings.NewReplacer("$c", client, "$n", fmt.Sprint(numbers)).Replace(moves[random.IntN(len(moves))])
	}
	for n := 1; n <= 150; n++ {
		client := string(rune('a' + random.IntN(2)))
		text := move(client)
		for random.IntN(4) == 0 {
			text = combine(text, move(client), random.IntN(3))
		}
		lines = append(lines, line{where: fmt.Sprint("line ", n), client: client, text: text, anyAnswer: true})
	}
	return lines
}

// combine sends two moves at once: in one Query, under one Sync, or one after the other without waiting.
func combine(first, second string, how int) string {
	if how == 0 && first[0] != '>' && second[0] != '>' {
		return first + "; " + second
	}
	first, second = asMessages(first), asMessages(second)
	if how == 1 && !strings.HasPrefix(second, "Q ") {
		first = strings.TrimSuffix(first, " | S")
	}
	return "> " + first + " | " + second
}

func asMessages(move string) string {
	if messages, ok := strings.CutPrefix(move, "> "); ok {
		return messages
	}
	if strings.Contains(move, ";") {
		return "Q " + move
	}
	return "P - " + move + " | B | Dp | E | S"
}
