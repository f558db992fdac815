package access

import (
	"fmt"
	"io"
	"net"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestOldPrimaryThatReturnsGetsNoRows(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		standby := startStandby(t, s)
		link, _ := startRelay(t, s)
		link.SetTarget(standby.Addr)
		hosts := hostsURL(s.Addr, link.Addr())
		proxy := harness.StartProxy(t, hosts)
		c := s.app.Via(proxy.Addr).Dial(t)
		harness.Must(t, s.Shutdown())
		harness.Must(t, standby.Promote(t.Context()))
		expect(t, "after the failover", value(c, where), standby.Addr)
		harness.Must(t, s.Restart(t.Context()))
		expect(t, "a node that starts now", value(s.app.Via(harness.StartProxy(t, hosts).Addr).Dial(t), where), standby.Addr)

		tried := dials(t, proxy, "unreachable")
		link.SetTarget(harness.FreeAddr(t))
		link.CutAll()
		harness.Eventually(t, "the node to look for a primary", func() bool {
			return dials(t, proxy, "unreachable") > tried+2 || generation(t, proxy) > 2
		})
		harness.Must(t, c.Send(harness.Query(insert)))
		link.SetTarget(standby.Addr)
		expect(t, "an insert during the outage", fmt.Sprint(c.Receive().Rows()), "[app]")
		expect(t, "rows on the old primary", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
		expect(t, "rows on the new", s.admin.Via(standby.Addr).Value(t, "SELECT count(*) FROM t"), "1")
	})
}

// startPooler relays to a server, and like every pooler gives its clients a process ID of its own.
func startPooler(t *testing.T, server string) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(client net.Conn) {
		defer client.Close()
		db, err := net.Dial("tcp", server)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(db, client) // either end's close ends it
			db.Close()
		}()
		for replies := wire.NewReader(db, 1<<10, 1<<20); ; {
			typ, body, err := replies.Next()
			if err != nil {
				return
			}
			if typ == wire.MsgBackendKeyData {
				body[0] ^= 0x40
			}
			_, _ = client.Write(wire.Append(nil, typ, body)) // the next read reports a loss
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return listener.Addr().String()
}

func TestPoolerIsRefusedAsTheUpstream(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		const cause = "it is a connection pooler"
		url := hostsURL(startPooler(t, s.Addr))
		out, err := exec.Command(harness.Binary(t), "check", "--upstream", url).CombinedOutput()
		if err == nil || !strings.Contains(string(out), cause) {
			t.Fatalf("check: %v\n%s", err, out)
		}
		proxy := harness.NewProxy(t, url)
		proxy.Start(t)
		harness.Eventually(t, "the log to give the cause", func() bool { return strings.Contains(proxy.Log(t), cause) })
		harness.Eventually(t, "a login to be refused", func() bool { return strings.HasPrefix(try(s.app.Via(proxy.Addr)), "57P03") })
		expect(t, "ready", proxy.Ready(), false)
	})
}

func TestCheckNamesCachedSequencesThatAreNarrow(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, `CREATE TABLE "Odd name" (id int GENERATED ALWAYS AS IDENTITY (CACHE 1000), plain serial); CREATE SEQUENCE wide CACHE 1000`)
		warnings := func() []string {
			out, _ := exec.Command(harness.Binary(t), "check", "--upstream", s.URL).CombinedOutput() // the output is judged
			return regexp.MustCompile(`ALTER SEQUENCE .*`).FindAllString(string(out), -1)
		}
		remedies := warnings()
		expect(t, "remedies", fmt.Sprint(remedies), `[ALTER SEQUENCE public."Odd name_id_seq" CACHE 1]`)
		s.admin.Exec(t, remedies...)
		expect(t, "afterwards", len(warnings()), 0)
	})
}
