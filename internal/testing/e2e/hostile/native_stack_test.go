//go:build slow

package hostile

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	. "meridian/internal/sandbox/wasm" // so that modules read like assembly
)

// hugeFrames returns a module of 1 KB whose handler calls itself. It has a loop that rotates 100 locals, with 100 branches
// to its head, so its native frame is many times what it is charged.
func hugeFrames() []byte {
	const locals, never, first = 100, 1, 2
	c := Code{}.I32(0).Access(I32Load, 0).Op(LocalSet, never).Get(0).Op(LocalSet, first).Op(Loop).Get(first)
	for i := range uint32(locals - 1) {
		c = c.Get(first+i+1).Op(LocalSet, first+i)
	}
	c = slices.Concat(c.Op(LocalSet, first+locals-1), slices.Repeat(Code{}.Get(never).Op(BrIf, 0), 100))
	m := &Module{Memory: Limits{Min: 1, Max: 1}}
	handle := m.AddFunc(Signature{Params: []Type{I32}, Results: []Type{I64}}, slices.Repeat([]Type{I32}, locals+1), c.Op(End).Get(first).Op(Call, 0))
	inbox := m.AddFunc(Signature{Results: []Type{I64}}, nil, Code{}.I64(0))
	m.Exports = []Export{{Name: "meridian1_handle", Index: handle}, {Name: "meridian1_inbox", Index: inbox}}
	return m.Encode()
}

func TestRecursionWithHugeNativeFramesDoesNotStopItsGroup(t *testing.T) {
	r := &trial{T: t, grid: gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: *replicas})}
	r.operator = r.dial(r.grid.Token(), waitLimit)
	r.deploy(0, "calm")
	_, err := r.operator.Grid().Deploy(t.Context(), connect.NewRequest(&apiv1.DeployRequest{Module: &apiv1.Module{Code: hugeFrames()}, Services: placed(0, "offender")}))
	if connect.CodeOf(err) == connect.CodeInvalidArgument {
		return // refusing it is as good
	}
	r.must(err)
	call := func(address string) error {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, err := r.operator.Call(ctx, address, "count", nil)
		return err
	}
	r.must(call("calm"))
	t.Log(call("offender"))
	r.must(call("calm"))
}
