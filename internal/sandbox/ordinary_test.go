package sandbox

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"meridian/internal/sandbox/guestbuild"
	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/slow"
)

func expectDeepEnough(t *testing.T, depths map[string]int) {
	code, err := guestbuild.Dir(t.Context(), "testdata/deep")
	if err != nil {
		t.Fatal(err)
	}
	p := load(t, code)
	for method, depth := range depths {
		if _, err := p.Run(newRecorder(), callOf(method, fmt.Sprint(depth)), MaxFuel); err != nil {
			t.Errorf("%s %d: %v", method, depth, err)
		}
	}
}

func TestTheStandardLibraryGoesHundredsOfLevelsDeep(t *testing.T) {
	expectDeepEnough(t, map[string]int{"match": 512, "equal": 256, "print": 256, "decode": 512, "recurse": 5000})
}

func TestTheLongestRepetitionThatGoAllowsCanBeCompiled(t *testing.T) {
	slow.Only(t)
	if knownbug.Open(t, "P806", `call stack too deep`) {
		return
	}
	expectDeepEnough(t, map[string]int{"match": 1000})
}

func TestALargeTableAndALargeSwitchAreAccepted(t *testing.T) {
	source := `package main
		import "meridian/sdk"
		func init() { sdk.Serve(sdk.Service{Calls: sdk.Calls{"get": get}}) }
		func main() {}
		func get(_ *sdk.Context, code []byte) ([]byte, error) { return []byte(places[name(string(code))].Name), nil }
		type place struct { Name string; Zones []string; Rate float64 }
		var places = map[string]*place{`
	for i := range slow.Size(500, 1000) {
		source += fmt.Sprintf(`"name %d": {"place %[1]d", []string{"a%[1]d", "b"}, %[1]d.5},`, i)
	}
	source += "}\nfunc name(code string) string { switch code {"
	for i := range slow.Size(1000, 2000) {
		source += fmt.Sprintf(`case "K%d": return "name %[1]d";`, i)
	}
	code, err := guestbuild.Source(t.Context(), fstest.MapFS{"main.go": {Data: []byte(source + `}; return "" }`)}})
	if err != nil {
		t.Fatal(err)
	}
	if got := runCall(load(t, code), "get", "K77"); got.reply != "place 77" {
		t.Errorf("got %+v", got)
	}
}

func TestAFunctionThatIsRefusedIsNamed(t *testing.T) {
	code := guest(slices.Repeat(Code{}.Op(Block).Op(End), 1000), func(m *Module) { m.Funcs[0].Locals = slices.Repeat([]Type{I64}, 4000) })
	code = append(code, "\x00\x0e\x04name\x01\x07\x01\x02\x04huge"...)
	if err := engine.Check(code); !errors.Is(err, ErrInvalidModule) || !strings.Contains(err.Error(), `"huge": it is too large`) {
		t.Errorf("got %v", err)
	}
}
