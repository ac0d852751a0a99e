//go:build slow

package hostile

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/sandbox/guestbuild"
	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
	"meridian/internal/sandbox/x64"
)

// A group of two answers only if both replicas have had the same result.
func TestReplicasWithDifferentCompilersAgree(t *testing.T) {
	if !x64.Supported() {
		t.Skip("this machine has one compiler")
	}
	r := &trial{T: t, grid: gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 3})}
	nodes := r.grid.Group(0)
	t.Setenv("MERIDIAN_COMPILER", "wazero")
	r.must(nodes[0].Stop())
	r.must(nodes[0].Restart())
	r.must(nodes[0].WaitReady(t.Context()))
	r.must(nodes[1].Stop())
	r.operator = r.dial(r.grid.Token(), waitLimit)
	deploy := func(address string, code []byte) {
		_, err := r.operator.Grid().Deploy(t.Context(), connect.NewRequest(&apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: placed(0, address)}))
		r.must(err)
	}
	expect := func(address, method, want string) {
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
			_, err := r.operator.Call(ctx, address, method, []byte("words"))
			if cancel(); !strings.Contains(fmt.Sprint(err), want) {
				t.Fatalf("%s of %s gave %v, want %q", method, address, err, want)
			}
		}
	}
	probe, err := guestbuild.Dir(t.Context(), "../../../sandbox/testdata/probe")
	r.must(err)
	deploy("go", probe)
	for method, want := range map[string]string{"typical": "nil", "store": "nil", "allocate": "nil", "churn": "out of fuel", "compute": "nil", "panic": "rejected", "recurse": "rejected", "hoard": "rejected"} {
		expect("go", method, want)
	}
	grow := Code{}.I32(9).Op(MemoryGrow).Op(Drop).I32(10*PageSize-8).I64(-1).Access(I64Store, 0)
	for i, c := range []struct {
		body Code
		want string
	}{
		{grow, "nil"},
		{slices.Clone(grow).I32(10*PageSize-7).I64(-1).Access(I64Store, 0), "out of bounds"},
		{Code{}.Get(0).I32(0).Op(I32DivS).Op(Drop), "divide by zero"},
		{Code{}.Get(0).Op(Call, 0).Op(Drop), "too deep"},
		{Code{}.Op(Loop).Op(Br, 0).Op(End), "out of fuel"},
	} {
		m := &Module{Memory: Limits{Min: 1, Max: 10}}
		m.Exports = []Export{
			{Name: "meridian1_handle", Index: m.AddFunc(Signature{Params: []Type{I32}, Results: []Type{I64}}, nil, c.body.I64(0))},
			{Name: "meridian1_inbox", Index: m.AddFunc(Signature{Results: []Type{I64}}, nil, Code{}.I64(1024<<32|1024))},
		}
		deploy(fmt.Sprint("small-", i), m.Encode())
		expect(fmt.Sprint("small-", i), "m", c.want)
	}
	for n, want := range map[*localgrid.Node]bool{nodes[0]: false, nodes[2]: true} {
		if reservesAllAddresses(n.PID()) != want {
			t.Errorf("process %d has used the wrong compiler", n.PID())
		}
	}
}

// reservesAllAddresses reports whether a process has an instance of package x64, by its mapping of about 4 GiB.
func reservesAllAddresses(pid int) bool {
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	for line := range strings.Lines(string(maps)) {
		var from, to uint64
		if fmt.Sscanf(line, "%x-%x", &from, &to); to-from > 1<<32 && to-from < x64.Reserved && strings.Contains(line, "---p") {
			return true
		}
	}
	return false
}
