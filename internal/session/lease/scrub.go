package lease

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"

	"pgcarpool/internal/session/hint"
	"pgcarpool/internal/upstream/backend"
)

// Test is what a scrub checks before it resets anything. If the backend is not as expected, the test fails, the server
// skips the rest, and the client's state is still there to be read. That keeps a scrub from taking a lock, a temporary
// table or a channel behind its owner's back.
//
// The test's one row has "0 lastval" and "OID currval" for each of Sequences, and then Signed, a hint.Scope and the present Casts.
// No other text in a scrub's answer starts with a digit.
type Test struct {
	Role, User, Path string           // role, session_authorization and search_path
	Given, Made      backend.Settings // at login, and since; the custom ones are compared, and after DDL the others
	Absent           []string         // custom settings that must not exist
	Sequences        []uint32
	Temporary        bool // the backend may have a temporary schema, which must then be empty

	// The hint by which nothing was found to save is verified if there has been DDL, and in any case for Verify.
	Reach     *hint.Reach
	Verify    hint.Scope
	Casts     string // hint.CastsSQL at the backend's last test; another value counts as DDL
	SeesCasts bool   // the role may evaluate that
}

// Signed is how a test begins to say what DDL there has been since the backend's last one.
const Signed = "ddl "

// MaxSequences is the most that a Test reads.
const MaxSequences = 4

// Sender queues one statement, with no Sync.
type Sender interface {
	Send(sql string, args ...string)
}

// Scrub queues the statements that clear a backend, and then give it the settings that it should have. A Sync must follow.
// Without a test it takes whatever is there: the caller has read all that its client could miss.
//
// They run under the client's search_path, so every name is qualified.
func (l *Lease) Scrub(test *Test, settings backend.Settings, to Sender) {
	l.phase.fire(scrub)
	l.scrubs, l.progress, l.left, l.giving, l.refused = l.scrubs+1, Unanswered, 0, 0, false
	send := func(sql string, args ...string) {
		l.left++
		to.Send(sql, args...)
	}
	seed := strconv.FormatFloat(2*rand.Float64()-1, 'g', -1, 64)
	if test != nil {
		test.send(seed, send)
	}
	_, hasRole := settings.Get(role)
	_, hasUser := settings.Get(user)
	if test == nil || hasRole || hasUser { // or the test has shown that both are the login's
		send("SET SESSION AUTHORIZATION DEFAULT")
		send("RESET ROLE")
	}
	send("RESET ALL")
	send("CLOSE ALL")
	send("DISCARD SEQUENCES")
	send("DEALLOCATE ALL")
	send("DISCARD PLANS") // those of functions and triggers
	if test == nil {      // or it has shown that there are none
		send("UNLISTEN *")
		send("DISCARD TEMP")
		send("SELECT "+unlockSQL, seed)
	}
	for name, value := range settings.InOrder() {
		l.giving++
		sql, args := backend.Assignment(name, value)
		send(sql, args...)
	}
}

const (
	role = "role"
	user = "session_authorization"

	// tripSQL fails with a message that tells a reader of the server's log that all is well.
	tripSQL   = "pg_catalog.current_setting('pgcarpool saves this session before it reuses the backend; this is expected')"
	unlockSQL = "pg_catalog.pg_advisory_unlock_all(), pg_catalog.setseed($1::pg_catalog.text::pg_catalog.float8)"

	// LocksSQL and TemporarySQL are true if the backend has advisory locks, or temporary objects.
	LocksSQL = `EXISTS (SELECT FROM pg_catalog.pg_lock_status()
WHERE pg_catalog.texteq(locktype, 'advisory') AND pg_catalog.int4eq(pid, pg_catalog.pg_backend_pid()))`
	TemporarySQL = `EXISTS (SELECT FROM pg_catalog.pg_depend WHERE refobjid OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema()
AND refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_namespace'::pg_catalog.regclass::pg_catalog.oid)`

	customSQL = "SELECT " + tripSQL + " WHERE pg_catalog.texteq(pg_catalog.current_setting($1, true), $2) IS NOT TRUE"
	absentSQL = "SELECT " + tripSQL + " FROM pg_catalog.string_to_table($1, ' ') n WHERE pg_catalog.current_setting(n, true) IS NOT NULL"

	// unknownSQL is true if a built-in setting is not among those of $7. It takes half a millisecond, so it is asked only
	// after DDL, when a definition may have come and gone. The proxy's own statements ahead of it change lock_timeout.
	unknownSQL = `EXISTS (SELECT FROM pg_catalog.pg_show_all_settings() WHERE CASE
WHEN pg_catalog.texteq(source, 'session') AND pg_catalog.textne(setting, reset_val)
  AND pg_catalog.textregexne(name, '[.]|^lock_timeout|^transaction_(isolation|read_only|deferrable)')
THEN pg_catalog.int4eq(0, pg_catalog.strpos($7, pg_catalog.format('<%s=%s>', pg_catalog.lower(name COLLATE pg_catalog."C"), pg_catalog.current_setting(name)))) END)`
)

func (t *Test) send(seed string, send func(string, ...string)) {
	for name, value := range t.Given.Overlay(t.Made).All() {
		if backend.IsCustom(name) && value != backend.Unset {
			send(customSQL, name, value)
		}
	}
	if len(t.Absent) > 0 {
		send(absentSQL, strings.Join(t.Absent, " "))
	}
	var made []byte
	for name, value := range t.Made.All() {
		made = fmt.Appendf(made, "<%s=%s>", name, value)
	}
	keys, version := t.Reach.Keys(), func(scope hint.Scope) string { return strconv.FormatInt(t.Reach.Version(scope), 10) }
	args := append(make([]string, 0, 8+MaxSequences), seed, t.Role, t.User, t.Path, keys, version(hint.All), string(made), t.Casts)
	for _, oid := range t.Sequences {
		args = append(args, strconv.FormatUint(uint64(oid), 10))
	}
	texts := testForm{len(t.Sequences), t.Temporary, t.SeesCasts, t.Verify}.texts()
	if send(texts.test, args...); t.Verify != 0 {
		send(texts.verify, seed, keys, version(t.Verify))
	}
}

type testForm struct {
	sequences int
	temporary bool
	casts     bool
	verify    hint.Scope
}

type testTexts struct{ test, verify string }

var knownTexts sync.Map // testForm to testTexts

func (f testForm) texts() testTexts {
	if texts, ok := knownTexts.Load(f); ok {
		return texts.(testTexts)
	}
	found := "pg_catalog.oidne(pg_catalog.pg_my_temp_schema(), 0::pg_catalog.oid)"
	if f.temporary {
		found = TemporarySQL
	}
	found += " OR " + LocksSQL
	afterDDL, last := hint.LateSQL("$5::pg_catalog.text", "$6::pg_catalog.text"), unlockSQL
	if f.verify != 0 {
		afterDDL = fmt.Sprintf("CASE WHEN pg_catalog.int4ne(pg_catalog.int4or(signs, %d), %[1]d) THEN %s END", f.verify, afterDDL)
		last = "$1::pg_catalog.text IS NULL, " + hint.ShieldSQL // the seed goes once the hint has been verified
	}
	casts := "$8::pg_catalog.text"
	if f.casts {
		casts = hint.CastsSQL
	}
	var drawn []byte
	if f.sequences > 0 {
		drawn = []byte("pg_catalog.concat('0 ', pg_catalog.lastval()), ")
	}
	for i := range f.sequences {
		drawn = fmt.Appendf(drawn, "pg_catalog.concat($%d::pg_catalog.oid, ' ', pg_catalog.currval($%[1]d::pg_catalog.oid)), ", 9+i)
	}
	texts := testTexts{"SELECT " + string(drawn) + `CASE WHEN pg_catalog.textne(pg_catalog.current_setting('role'), $2)
OR pg_catalog.textne(pg_catalog.current_setting('session_authorization'), $3)
OR pg_catalog.textne(pg_catalog.current_setting('search_path'), $4)
OR ` + found + ` OR EXISTS (SELECT pg_catalog.pg_listening_channels()) THEN ` + tripSQL + `
WHEN pg_catalog.int4eq(signs, 0) THEN ''
WHEN ` + unknownSQL + ` THEN ` + tripSQL + `
WHEN ` + afterDDL + ` THEN ` + tripSQL + ` ELSE pg_catalog.concat('` + Signed + `', signs, ' ', casts) END, ` + last + `
FROM (SELECT pg_catalog.int4or(` + hint.SignSQL + `, CASE WHEN pg_catalog.texteq(casts, $8) THEN 0 ELSE ` + strconv.Itoa(int(hint.Others)) + ` END), casts
  FROM (SELECT ` + casts + ` OFFSET 0) c (casts) OFFSET 0) s (signs, casts)`,
		"SELECT CASE WHEN " + hint.OutdatedSQL(f.verify, "$2", "$3") + " THEN " + tripSQL + " END, " + unlockSQL}
	knownTexts.Store(f, texts)
	return texts
}
