//go:build slow

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"meridian/internal/node/localgrid"
	"meridian/internal/sandbox/guestbuild"
	"meridian/internal/sandbox/wasm"
)

// metrics returns a metric of each replica of group 0.
func (u user) metrics(name string) string {
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	var values []string
	for _, n := range g.Group(0) {
		var page bytes.Buffer
		_ = n.Fetch(u.Context(), "/metrics", &page) // one that is starting has no value
		if match := regexp.MustCompile(`(?m)^meridian_replica_` + name + `(?:\{.*\})? (.*)$`).FindStringSubmatch(page.String()); match != nil {
			values = append(values, match[1])
		}
	}
	return strings.Join(values, " ")
}

// A group once had room for 12 Go modules, or 96 of any size. Each module here gives an answer of its own.
func TestManyModulesShareAGroup(t *testing.T) {
	const inGo, all, placeholder = 14, 120, "#nameless#"
	u := newUser(t)
	goCode, err := guestbuild.Dir(t.Context(), "testdata/named")
	u.must(err)
	bare := &wasm.Module{Memory: wasm.Limits{Min: 1, Max: 1}, Data: []wasm.Data{{Bytes: []byte(placeholder)}}}
	i64 := []wasm.Type{wasm.I64}
	bare.Exports = []wasm.Export{
		{Name: "meridian1_inbox", Index: bare.AddFunc(wasm.Signature{Results: i64}, nil, wasm.Code{}.I64(0))},
		{Name: "meridian1_handle", Index: bare.AddFunc(wasm.Signature{Params: []wasm.Type{wasm.I32}, Results: i64}, nil, wasm.Code{}.I64(int64(len(placeholder))<<32))},
	}
	name := func(i int) string { return fmt.Sprintf("module-%03d", i) }
	each := func(u user, do func(i int) error) {
		var tasks errgroup.Group
		tasks.SetLimit(8)
		for i := range all {
			tasks.Go(func() error { return do(i) })
		}
		u.must(tasks.Wait())
	}
	callAll := func(u user) {
		each(u, func(i int) error {
			if _, reply := u.post("/v1/call/"+name(i)+"/name", ""); reply != name(i) {
				return fmt.Errorf("%s answered %q", name(i), reply)
			}
			return nil
		})
	}
	expect := func(u user, metric, want string) {
		u.Helper()
		u.waitUntil("all replicas report "+metric, func() bool { return len(strings.Fields(u.metrics(metric))) == 3 })
		if got := u.metrics(metric); got != want {
			u.Fatalf("%s is %s, want %s", metric, got, want)
		}
	}
	awaitAllLoaded := func(u user) {
		u.waitUntil("all modules are loaded", func() bool { return u.metrics("loaded_modules") == fmt.Sprint(all, all, all) })
	}
	write := func(i int) string {
		code, file := goCode, name(i)+".wasm"
		if i >= inGo {
			code = bare.Encode()
		}
		u.must(os.WriteFile(filepath.Join(u.home, file), bytes.Replace(code, []byte(placeholder), []byte(name(i)), 1), 0o600))
		return file
	}

	u.step("all stay loaded", func(u user) {
		u.run("up --groups 2 --replicas 3 --detach")
		each(u, func(i int) error {
			if _, stderr, err := u.try(nil, "deploy "+write(i)+" --group 0 --timeout 3m --address "+name(i)); err != nil {
				return fmt.Errorf("%w: %s", err, stderr)
			}
			return nil
		})
		awaitAllLoaded(u)
		callAll(u)
		expect(u, "module_unloads_total", "0 0 0")
		expect(u, "compiler_waits_total", "0 0 0")
		u.shows("modules --group 0", strconv.Itoa(all), "8.0 GiB")
	})
	u.step("a restart needs no compiler", func(u user) {
		u.fault("kill", "0")
		u.fault("restart", "0")
		awaitAllLoaded(u)
		callAll(u)
		expect(u, "compiler_waits_total", "0 0 0")
	})
	u.step("beyond the budget they take turns", func(u user) {
		u.prints("modules --budget 256MiB --group 0", "Group 0 has 256 MiB for modules.")
		u.shows("status", "modules over budget", fmt.Sprint("its ", all, " modules need"), "its budget is 256")
		callAll(u)
		expect(u, "compiler_waits_total", "0 0 0")
		u.fails("deploy "+write(all)+" --address extra --group 0", "group 0 has no room for the module", "budget of 256")
		u.run("deploy %s --address extra", write(all))
		if out, stderr, err := u.try(nil, "move extra --to 0"); err == nil || !strings.Contains(out+stderr, "group 0 has no room for the module") {
			u.Fatalf("the move was not refused: %s%s", out, stderr)
		}
	})
	u.step("rebalance relieves the group", func(u user) {
		u.run("rebalance --apply")
		u.waitUntil("the grid is healthy", func() bool {
			_, _, err := u.try(nil, "status --check")
			return err == nil
		})
		callAll(u)
	})
}
