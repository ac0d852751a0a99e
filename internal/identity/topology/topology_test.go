package topology

import (
	"os"
	"reflect"
	"strings"
	"testing"
)

const example = `{"format": 1, "node": "0/0", "listen": ":1", "tuning": {}, "grid": {"replicas": 1, "old_disks": 1, "first_groups": 1, "members": [
	{"node": "0/0", "address": "a:1", "generation": 1},
	{"node": "registry/0", "address": "b:1", "generation": 2},
	{"node": "gateway/3", "address": "c:1", "generation": 1}]}}`

func read(t *testing.T, text string) (Folder, *Config, error) {
	folder := Folder(t.TempDir())
	if err := os.WriteFile(folder.Path(ConfigFile), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	config, err := folder.Config()
	return folder, config, err
}

func TestABadConfigurationIsExplained(t *testing.T) {
	if _, _, err := read(t, example); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ old, new, want string }{
		{`"format": 1`, `"format": 2`, "has format 2"},
		{`"listen"`, `"lisen"`, "unknown field"},
		{`"node": "0/0", "listen"`, `"node": "5/0", "listen"`, "not a member"},
		{`"replicas": 1`, `"replicas": 3`, "replicas, not 3"},
		{`"replicas": 1`, `"replicas": 10`, "1 to 9"},
		{`"b:1"`, `"a:1"`, "two nodes have the address"},
		{`"b:1"`, `"b"`, "missing port"},
		{`"b:1"`, `"b:70000"`, "a port from"},
		{`"gateway/3"`, `"0/0"`, "listed twice"},
		{`"gateway/3"`, `"door"`, "is not a node"},
		{`"registry/0"`, `"1/0"`, "group registry has 0"},
	} {
		if _, _, err := read(t, strings.Replace(example, c.old, c.new, 1)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.new, err, c.want)
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add(example)
	f.Fuzz(func(t *testing.T, text string) {
		folder, config, err := read(t, text)
		if err != nil {
			return
		}
		if err := WriteJSON(folder.Path(ConfigFile), config); err != nil {
			t.Fatal(err)
		}
		if again, err := folder.Config(); err != nil || !reflect.DeepEqual(again, config) {
			t.Fatalf("%+v came back as %+v, %v", config, again, err)
		}
	})
}
