package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/node/provision"
)

// provisionOn provisions one group of three on the hosts of a file. It returns that group's hosts, and the command's warnings.
func provisionOn(t *testing.T, text string, flags ...string) (hosts, warnings string, err error) {
	dir := t.TempDir()
	file := filepath.Join(dir, "hosts")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	var said bytes.Buffer
	cmd := provisionCommand()
	cmd.Flags().String("dir", "", "")
	cmd.SetOut(new(bytes.Buffer))
	cmd.SetErr(&said)
	cmd.SetArgs(append([]string{"--dir", filepath.Join(dir, "grid"), "--groups=1", "--replicas=3", "--data=/data", "--hosts-file", file}, flags...))
	if err := cmd.Execute(); err != nil {
		if provision.Exists(filepath.Join(dir, "grid")) {
			t.Errorf("%q was refused, and yet made a grid", text)
		}
		return "", "", err
	}
	plan, err := provision.Open(filepath.Join(dir, "grid"))
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range plan.Grid.Group(0) {
		hosts += " " + provision.Host(m)
	}
	return hosts[1:], said.String(), nil
}

func TestHostsAreReadAsPeopleSaveThem(t *testing.T) {
	for _, c := range []struct{ text, hosts, warning string }{
		{"a1\na2\na3", "a1 a2 a3", ""},
		{"\ufeffa1\r\na2\r\n\r\na3\r\n", "a1 a2 a3", ""},
		{"\xff\xfea\x001\x00\n\x00b\x00\n\x00c\x00", "a1 b c", ""},
		{"# rack 4\r \"a1\",\ra2; # new\r\ta3\u00a0\r", "a1 a2 a3", ""},
		{"10.0.0.1\n[fd00::1]\nfd00::2\n", "10.0.0.1 fd00::1 fd00::2", ""},
		{"a1 zone=a\na2 zone=a\nb1 zone=b\nc1 zone=c\n", "a2 b1 c1", "All gateways are in zone a"},
		{"\ufeffa1,zone=A\r\n\"a2\";\"Zone = a\"\r\nb1\tzone= b # rack\r\nc1 zone=\"c\"", "a2 b1 c1", "All gateways are in zone a"},
		{"a1\na1\na2\na3\n", "a1 a2 a3", "counts once: a1"},
		{"a1\nA1.\na2\na3\n", "a1 a2 a3", "counts once: A1."},
		{"a1\na2\na1\n", "a2 a1 a2", "a2 has 2 of the 3 of group 0, so losing that machine stops the group, and can lose"},
	} {
		hosts, warnings, err := provisionOn(t, c.text)
		if err != nil || hosts != c.hosts || !strings.Contains(warnings, c.warning) || c.warning == "" && warnings != "" {
			t.Errorf("%q gave %q, %q, %v", c.text, hosts, warnings, err)
		}
	}
}

func TestWhatIsNoHostIsRefusedWithItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"a0\na1 zone-a\n":        `line 2: "zone-a" follows the host a1`,
		"a1 zone=\n":             `line 1: "" is not a zone's name`,
		"a1 zone=a b1\n":         `line 1: "a b1" is not a zone's name`,
		"a1 zone=a\nA1 zone=b\n": `line 2: host A1 is in zone a`,
		"a1 zone=a\nb1\n":        `host b1 has no zone`,
		"a1 zone=a\nb1 zone=b\n": `zone a would have 2 of the 3`,
		"a1,a2,a3\n":             `line 1: "a2" follows the host a1: write one host on each line`,
		"a0\n\na1:8100\n":        `line 3: "a1:8100" has a port`,
		"[fd00::1]:8100\n":       `line 1: "[fd00::1]:8100" has a port`,
		"https://a1\n":           `line 1: "https://a1" is neither`,
		"root@a1\n":              `line 1: "root@a1" is neither`,
		"10.0.0.256\n":           `line 1: "10.0.0.256" is neither`,
		"a\x1b[2J\n":             `line 1: "a\x1b[2J" is neither`,
	} {
		if _, _, err := provisionOn(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
	for _, flag := range []string{"--hosts", "--gateway-hosts"} {
		if _, _, err := provisionOn(t, "a1", flag, "gw:7100"); err == nil || !strings.Contains(err.Error(), flag+`: "gw:7100" has a port`) {
			t.Errorf("%s gave %v", flag, err)
		}
	}
}
