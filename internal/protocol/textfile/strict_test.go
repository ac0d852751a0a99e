package textfile

import (
	"fmt"
	"strings"
	"testing"
)

type sample struct {
	Moves []struct{ Address string }
	Grid  struct{ Groups, Replicas int }
	Inner inner
}

// An inner decodes itself, as a topology does.
type inner struct{ Size int }

func (i *inner) UnmarshalJSON(text []byte) error {
	type fields inner
	return JSON(text, (*fields)(i))
}

func TestEveryKeyTakesEffectOrIsRefused(t *testing.T) {
	for _, c := range []struct {
		read       func([]byte, any) error
		text, want string
	}{
		{TOML, "[[moves]]\naddress='a'\n[[moves]]\nAddress='b'\n[GRID]\ngroups=2", "{[{a} {b}] {2 0} {0}} <nil>"},
		{TOML, "[[moves]]\naddress='a'\n[[Moves]]\naddress='b'", `the keys "Moves" and "moves" differ only in case`},
		{TOML, "moves=[{address='a'}]\nMOVES=[]", `"MOVES" and "moves" differ`},
		{TOML, "moves=[{address='a'}, {address='b', Address='c'}]", `"moves.Address" and "moves.address" differ`},
		{TOML, "grid.groups=1\ngrid.Groups=2", `"grid.Groups" and "grid.groups" differ`},
		{TOML, "[grid]\ngroups=1\ngroups=2", "line 3: "},
		{TOML, "[grid]\ngroup=1", "line 2: unknown key grid.group"},
		{JSON, `{"moves": [{"address": "a"}, {"Address": "b"}], "GRID": {"groups": 2}}`, "{[{a} {b}] {2 0} {0}} <nil>"},
		{JSON, "{\"moves\": [{}],\n\"Moves\": []}", `line 2: the key "Moves" is given twice`},
		{JSON, "{\"grid\": {\"groups\": 1,\n\"groups\": 2}}", `line 2: the key "groups" is given twice`},
		{JSON, "{\n\"inner\": {\n\"size\": 1,\n\"Size\": 2}}", `line 4: the key "Size" is given twice`},
		{JSON, "{\n\"grid\": {\"group\": 1}}", `line 2: unknown field "group"`},
		{JSON, "{\n\"grid\": {\"groups\": \"1\"}}", `line 2: in "grid.groups": `},
		{JSON, "{\"moves\": []}\n{\"moves\": [{}]}", "line 2: "},
		{JSON, "", "line 1: "},
	} {
		var s sample
		err := c.read([]byte(c.text), &s)
		if got := fmt.Sprint(s, " ", err); !strings.Contains(got, c.want) {
			t.Errorf("%q gave %s, want %s", c.text, got, c.want)
		}
	}
}
