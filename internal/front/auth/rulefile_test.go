package auth

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestRulesAreReadAsByTheServer compares with pg_hba_file_rules. A file may be refused, but never read otherwise.
func TestRulesAreReadAsByTheServer(t *testing.T) {
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install})
		server, random := pg.Admin().Dial(t), rand.New(rand.NewPCG(1, 2))
		const files = 4000
		taken := 0
		for range files {
			text := drawRules(random)
			parsed, err := parseRules(text)
			if err != nil {
				continue
			}
			taken++
			harness.Must(t, os.WriteFile(filepath.Join(pg.DataDir(), "pg_hba.conf"), []byte(text), 0o600))
			if want, got := server.MustQuery(t, rulesSQL), describeRules(parsed); !slices.Equal(got, want) {
				t.Fatalf("%q:\n  server %q\n  proxy  %q", text, want, got)
			}
		}
		if taken < files/4 {
			t.Errorf("only %d of %d files were taken", taken, files)
		}
	})
}

// The view does not say which names were quoted, so TestQuotesMakeNoKeyword covers that.
const rulesSQL = `SELECT concat_ws(' ', error, type,
  (SELECT string_agg(DISTINCT encode(convert_to(n, 'UTF8'), 'hex') COLLATE "C", '+') FROM unnest(database) n),
  (SELECT string_agg(DISTINCT encode(convert_to(n, 'UTF8'), 'hex') COLLATE "C", '+') FROM unnest(user_name) n),
  coalesce(address, 'all'), netmask, auth_method) FROM pg_hba_file_rules ORDER BY line_number`

func describeRules(parsed rules) (lines []string) {
	list := func(n names) string {
		var all []string
		for name, has := range map[string]bool{"all": n.all, "sameuser": n.sameUser, "replication": n.physical} {
			if has {
				n.list = append(n.list, name)
			}
		}
		for _, name := range n.list {
			all = append(all, fmt.Sprintf("%x", name))
		}
		slices.Sort(all)
		return strings.Join(slices.Compact(all), "+")
	}
	for _, r := range parsed {
		kind, address := "hostnossl", "all"
		if r.unix {
			kind = "local"
		} else if r.encrypted {
			kind = "host"
		}
		if r.network.IsValid() {
			address = fmt.Sprint(r.network.Addr(), " ", net.IP(net.CIDRMask(r.network.Bits(), r.network.Addr().BitLen())))
		}
		lines = append(lines, strings.Join([]string{kind, list(r.databases), list(r.users), address, methodNames[r.method]}, " "))
	}
	return lines
}

// drawRules writes a few good lines, and then puts in what a tokenizer could get wrong.
func drawRules(random *rand.Rand) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	name := func() string {
		return pick("all", "app", "a,b", "a, b", `"all"`, `"a b",c`, `"#"`, "sameuser", "replication", `a"ll"`, "é")
	}
	var text string
	for range 1 + random.IntN(3) {
		kind, address := pick("host", "hostnossl", `"host"`), pick("all", "10.1.0.0/16", "10.1.2.3/8", "fd00::/8", `"127.0.0.1/32"`)
		if random.IntN(4) == 0 {
			kind, address = "local", ""
		}
		line := strings.Join([]string{kind, name(), name(), address, pick(methodNames...)}, pick(" ", "\t", " \\\n "))
		text += pick("", "", "# note\n", "# old: \\\n", "#") + line + pick("\n", "\r\n", " # why\n", " \\\n\n")
	}
	for range random.IntN(3) {
		at := random.IntN(len(text))
		if text[at] < 0x80 {
			text = text[:at] + pick(`\`, "\\\n", "\\\r\n", "\\\\\n", "\\ \n", "\n", "\r", "\f", "\v", " ", ",", " ,", `"`, `""`, "#", "@", "+", "/") + text[at:]
		}
	}
	return text
}

func TestQuotesMakeNoKeyword(t *testing.T) {
	for users, everyone := range map[string]bool{`all`: true, `a"ll"`: true, `"all"`: false, `"a"ll`: false} {
		parsed, err := parseRules("local all " + users + " trust")
		harness.Must(t, err)
		if got := parsed.match(origin{unix: true, database: "d", user: "u"}) == byTrust; got != everyone {
			t.Errorf("%s admits everyone: %v", users, got)
		}
	}
}

func TestPostgresJSIsKnownByItsLogin(t *testing.T) {
	for params, want := range map[string]bool{
		"user u database d client_encoding UTF8 application_name shop":                    true,
		"user u database d client_encoding UTF8 application_name shop datestyle ISO":      true,
		"user u database d client_encoding UTF8 application_name shop datestyle ISO,+MDY": false, // lib/pq
		"user u database d application_name postgres.js client_encoding UTF8":             false,
	} {
		s, err := parseStartup(protocolMajor<<16, []byte(strings.NewReplacer(" ", "\x00", "+", " ").Replace(params)+"\x00\x00"))
		if err != nil || s.postgresJS != want {
			t.Errorf("%s gave %+v, %v", params, s, err)
		}
	}
}
