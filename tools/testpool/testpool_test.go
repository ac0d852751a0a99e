package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
	"time"
)

var sample = fstest.MapFS{
	"go.mod": {Data: []byte("module sample\n\ngo 1.26\n")},
	"times":  {Data: []byte("40 sample TestSkips\r\n90 sample TestExits\n\n50 sample TestPasses\n")},
	"quick_test.go": {Data: []byte(`package sample
import "testing"
func TestQuick(t *testing.T) {}
func BenchmarkQuick(b *testing.B) {}`)},
	"slow_test.go": {Data: []byte(`//go:build slow

package sample
import ("os"; "syscall"; "testing"; "time")
func TestFails(t *testing.T) { t.Run("part", func(t *testing.T) { t.Error("the reason") }) }
func TestSkips(t *testing.T) { t.Skip("no browser") }
func TestPasses(t *testing.T) {}
func TestExits(t *testing.T) { syscall.Exit(0) }
func TestMeetsB(t *testing.T) { meet("a", "b") }
func TestMeetsA(t *testing.T) { t.Parallel(); meet("b", "a") }
func meet(own, other string) {
	for os.Mkdir(own, 0o700); os.Remove(other) != nil; { time.Sleep(time.Millisecond) }
}`)},
	"broken/slow_test.go": {Data: []byte("//go:build slow\n\npackage broken\nvar _ = oops\n")},
	"slow/slow.go":        {Data: []byte("package slow\nfunc Only() {}\n")},
	"sized/sized_test.go": {Data: []byte(`package sized
import ("sample/slow"; "testing")
func TestQuick(t *testing.T) {}
func helper(slow *testing.T) { slow.Helper() }
func TestSized(t *testing.T) { t.Run("part", func(*testing.T) { slow.Only() }) }`)},
	"hidden/hidden_test.go": {Data: []byte("package hidden\nimport \"sample/slow\"\nfunc helper() { slow.Only() }\n")},
}

func TestAPoolReportsEveryTest(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.CopyFS(".", sample); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ name, tag, run, pkg, want string }{
		{"no tag", "", ".", ".", `TestQuick.*\n1 passed, 0 failed, 0 skipped\n$`},
		{"both kinds at once", "slow", "Quick|Meets", ".", `\n2 passed, 0 failed, 0 skipped\n$`},
		{"the longest first", "slow", "s$", ".", `TestExits.*did not run.*TestPasses.*no browser.*the reason.*the slowest.*\n1 passed, 2 failed, 1 skipped\nerror`},
		{"a test that asks for the tag", "slow", ".", "./sized", `TestSized.*\n1 passed, 0 failed, 0 skipped\n$`},
		{"a helper that does", "slow", ".", "./hidden", `error: .*hidden_test.go:3:1: only a test's own function`},
		{"no test", "slow", "Nothing", ".", `error: found no test`},
		{"a broken package", "slow", ".", "./broken", `error: .*undefined: oops`},
	} {
		var out strings.Builder
		o := options{tag: c.tag, run: c.run, times: "times", record: true, serial: 1, parallel: 1, timeout: 2 * time.Minute}
		if err := runPackages(t.Context(), o, []string{c.pkg}, &out); err != nil {
			out.WriteString("error: " + err.Error())
		}
		if !regexp.MustCompile("(?s)" + c.want).MatchString(out.String()) {
			t.Errorf("%s: this doesn't match %s:\n%s", c.name, c.want, &out)
		}
	}
	if got, _ := os.ReadFile("times"); string(got) != "90 sample TestExits\n40 sample TestSkips\n" {
		t.Errorf("the recorded times are:\n%s", got)
	}
}
