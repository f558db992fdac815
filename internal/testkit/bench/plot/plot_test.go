package plot

import (
	"encoding/xml"
	"reflect"
	"strings"
	"testing"
)

func TestCurvesSurviveTheirTextAndAreDrawn(t *testing.T) {
	want := []Curve{{"a<b", []Point{{5000, 0.25}, {20000, 4000}}}, {"c", []Point{{70000, 8.5}}}}
	got, err := Parse(want[0].String() + "\n\n" + want[1].String())
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, %v", got, err)
	}
	var svg struct {
		Texts   []string `xml:"text"`
		Circles []struct {
			Y float64 `xml:"cy,attr"`
		} `xml:"circle"`
	}
	if err := xml.Unmarshal(SVG(got), &svg); err != nil {
		t.Fatal(err)
	}
	if len(svg.Circles) != 3 || svg.Circles[0].Y != bottom || svg.Circles[1].Y != top || !strings.Contains(strings.Join(svg.Texts, " "), "a<b") {
		t.Errorf("drew %+v", svg)
	}
}

func TestRateLabelsStandUnderTheirLines(t *testing.T) {
	svg := string(SVG([]Curve{{"a", []Point{{10000, 1}}}}))
	if want := `<text x="730.0" y="384" text-anchor="middle">10</text>`; !strings.Contains(svg, want) {
		t.Errorf("no %s in\n%s", want, svg)
	}
}

func TestOtherTextIsRefused(t *testing.T) {
	for _, text := range []string{"", "a 1", "a x:1", "a Inf:1", "a 1:NaN"} {
		if _, err := Parse(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
