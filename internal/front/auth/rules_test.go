package auth

import (
	"net/netip"
	"strings"
	"testing"
)

func TestRules(t *testing.T) {
	parsed, err := parseRules("\ufeff# first match wins\r\n" + `
		hostnossl all        all          10.1.0.0/16 reject
		host      sameuser   all          10.0.0.0/8  md5 # a comment
		hostssl   a,"b, #c"  "all",writer all         scram-sha-256
		host      all        all          fd00::/8    trust` + "\r\n")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		address        string
		encrypted      bool
		database, user string
		want           method
	}{
		{"10.1.2.3", false, "x", "x", reject},
		{"10.1.2.3", true, "x", "x", byMD5},
		{"10.2.2.3", false, "x", "y", reject},
		{"192.0.2.1", true, "b, #c", "writer", byScram},
		{"192.0.2.1", true, "a", "all", byScram},
		{"192.0.2.1", true, "a", "reader", reject},
		{"192.0.2.1", false, "a", "writer", reject},
		{"fd00::1", false, "x", "y", byTrust},
	} {
		if got := parsed.match(origin{address: netip.MustParseAddr(c.address), encrypted: c.encrypted, database: c.database, user: c.user}); got != c.want {
			t.Errorf("%v: got %s", c, methodNames[got])
		}
	}
}

func TestRulesThatWouldBeMisreadAreRefused(t *testing.T) {
	for _, line := range []string{
		"local all all peer", "local all all all trust", "host all +admins all reject", "host @file all all reject",
		`host all "/^a" all reject`, "host samerole all all reject", "host all all example.com md5", "host all all 10.0.0.1 md5",
		"host all all 10.0.0.0 255.0.0.0 md5", "host all all all ldap", "host all all all md5 clientcert=verify-ca",
		`host "a all all reject`, "host all all ::ffff:10.0.0.0/104 reject",
	} {
		if _, err := parseRules("\n" + line); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%s gave %v", line, err)
		}
	}
}

func FuzzStartup(f *testing.F) {
	f.Add(uint32(3<<16|5), []byte("user\x00a\x00_pq_.x\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, version uint32, body []byte) {
		s, err := parseStartup(version, body)
		if err == nil && (s.user == "" || s.database == "" || len(s.user) > maxName || s.minor > newestMinor) {
			t.Errorf("accepted %+v", s)
		}
	})
}
