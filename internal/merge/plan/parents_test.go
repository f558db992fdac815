package plan

import (
	"slices"
	"testing"

	"pgcarpool/internal/merge/catalog"
)

func TestParentIsKnownByItsCheck(t *testing.T) {
	b := &builder{Input: Input{Table: &catalog.Table{ForeignKeys: []catalog.ForeignKey{
		{Parent: 1, ParentSQL: `ONLY public."Account"`, Columns: []string{"payer"}},
		{Parent: 2, ParentSQL: "ONLY public.day", Columns: []string{"day"}},
		{Parent: 1, ParentSQL: `ONLY public."Account"`, Columns: []string{"payee"}},
	}}}}
	b.columns = map[string]*column{"payer": {direct: true, slots: []int{0}}, "day": {slots: []int{1}}, "payee": {direct: true, slots: []int{2}}}
	if b.addParents(); len(b.plan.Parents) != 1 || !slices.Equal(b.plan.Parents[0].Slots, []int{0, 2}) {
		t.Fatalf("the parents are %v", b.plan.Parents)
	}
	for context, want := range map[string]bool{
		`SQL statement "SELECT 1 FROM ONLY "public"."Account" x WHERE "id" OPERATOR(pg_catalog.=) $1 FOR KEY SHARE OF x"`:  true,
		`SQL statement "SELECT 1 FROM ONLY "public"."Accounts" x WHERE "id" OPERATOR(pg_catalog.=) $1 FOR KEY SHARE OF x"`: false,
		`while inserting index tuple (0,1) in relation "Account"`:                                                          false,
		"": false,
	} {
		if b.plan.Parents[0].CheckedIn(context) != want {
			t.Errorf("%q: want %t", context, want)
		}
	}
}
