package plain

import "testing"

func TestOnlyWholeWordsAndSignsMayRace(t *testing.T) {
	for text, want := range map[string]bool{
		"": false,
		"INSERT INTO conflicts (found_at, todo) VALUES (now(), 123505)": false,
		"UPDATE t SET at = now() WHERE k = $1":                          false,
		"UPDATE t SET at = now() WHERE at<now()":                        true,
		"UPDATE t SET at = now() WHERE now()>=at":                       true,
		"INSERT INTO t VALUES (1) on/**/ConFlict":                       true,
		"merge":                  true,
		"WHEN SQLSTATE '23505'":  true,
		"IF NOT\nEXISTS(SELECT)": true,
	} {
		if MayRace(text) != want || MayRace([]byte(text)) != want {
			t.Errorf("%q: want %t", text, want)
		}
		if skipWords.MatchString(text) && !want {
			t.Errorf("%q may skip", text)
		}
	}
}
