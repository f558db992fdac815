package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

const billing = "[upstreams.billing]\nupstream = 'postgres://u:hunter2@other/postgres'\ndatabases = ['bills', 'old=bills']\n"

func TestSectionInheritsOnlyWhatNamesNothingInACluster(t *testing.T) {
	cfg := mustLoad(t, upstream+"upstream-password-file = 'secret'\nplain-functions = 'f'\nadmin-users = 'ops'\nbusy-backends = 5\n"+billing+"busy-backends = 7",
		"--max-backends=30", "--busy-backends=6", "--share-lsn", "--upstream-fenced")
	u := cfg.Upstreams()[1]
	got := fmt.Sprintln(u.Name, u.Auth.Databases, u.Pool.MaxBackends, u.Pool.BusyBackends, cfg.Pool.BusyBackends, cfg.MostBackends(),
		u.Backend.PasswordFile == "", u.Session.PlainFunctions, u.Admin.Users, u.Merge.ShareLSN, u.Backend.Fenced)
	if want := "billing [bills old=bills] 30 7 6 60 true [] [] false false\n"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if shown := fmt.Sprint(cfg.Settings()); strings.Contains(shown, "hunter2") || !strings.Contains(shown, "upstreams.billing.busy-backends 7") {
		t.Errorf("the settings are shown as %s", shown)
	}
}

func TestErrorsInSectionsNameTheCause(t *testing.T) {
	for file, mention := range map[string]string{
		billing + "listen = ':1'":                              "[upstreams.billing]: listen is the whole node's",
		billing + "max-backend = 8":                            `did you mean "max-backends"?`,
		billing + "max-backends = 1":                           "[upstreams.billing]: max-backends: ",
		billing + "[upstreams.billing.upstreams.a]":            "do not nest",
		"databases = 'old=new'\n" + billing:                    `"old" is listed for upstream default, and again for billing`,
		"databases = ['a = b']":                                "is not NAME or ALIAS=DATABASE",
		"databases = ['*']":                                    "is not NAME or ALIAS=DATABASE",
		"databases = ['pgcarpool.a']":                          "kept for the console",
		"upstreams = 'a'":                                      "[upstreams.NAME]",
		"[upstreams]\nupstream = 'postgres://u:hunter2@h'":     "[upstreams.NAME]",
		"[upstreams.a]\nupstream = 'host=a'":                   "databases: list the names",
		"[upstreams.a]\ndatabases = 'a'":                       "[upstreams.a]: upstream: give",
		"[upstreams.a]\nupstream = \"postgres://:hunter2\\u\"": "line 3",
		"[upstreams.default]":                                  "top level",
		"[upstreams.Billing]":                                  "small letters",
	} {
		if _, err := load(t, upstream+file); err == nil || !strings.Contains(err.Error(), mention) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: got error %v, want one with %q", file, err, mention)
		}
	}
}

func TestSectionsReload(t *testing.T) {
	running := mustLoad(t, upstream+billing)
	updated, needRestart := running.Updated(mustLoad(t, upstream+"http = ':1'\n"+billing+"max-backends = 9\nlogin-cache = '9s'\n[upstreams.added]\nupstream = 'host=a'\ndatabases = 'a'"))
	if all := updated.Upstreams(); len(all) != 2 || all[1].Pool.MaxBackends != 9 || running.Upstreams()[1].Pool.MaxBackends != 0 {
		t.Errorf("updated %+v from %+v", all, running.Upstreams())
	}
	if !slices.Equal(needRestart, []string{"http", "upstreams", "upstreams.billing.login-cache"}) {
		t.Errorf("need a restart: %v", needRestart)
	}
}
