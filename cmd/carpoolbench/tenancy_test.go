package main

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestTenancySetsEachLoadBesideItsRival(t *testing.T) {
	const brief = " --cores=2 --proxies=2 --backends=8 --clients=12 --rate=300 --bad=0.1 --reads=0.1 --transactions=0.1 --warm-up=0s --duration=500ms"
	carpoolbench(t, `\nzones-local .* alike +\d+ +\d+ .* clean\ntenants-set .* direct +\d+ +\d+ .* clean\nflood-role .* unmerged +\d+ +\d+ .* clean\n$`,
		"tenancy", "--rounds=1", "--with=--binary="+harness.Binary(t)+brief,
		"zones-local --tenants=3", "tenants-set --tenants=4 --ddl=100ms", "flood-role --quiet=2 --reconnect --beside=unmerged")
}
