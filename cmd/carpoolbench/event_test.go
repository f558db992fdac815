package main

import "testing"

func TestEventsBesideAStandbyKeepTheAuditClean(t *testing.T) {
	carpoolbench(t, `^.* kill: .* silent=1 .* clean\n.* migrate: .* clean\n$`, "suite", "--with="+small(t)+" --rate 500",
		"fixed --standby --event kill", "fixed --tables 3 --event migrate")
}
