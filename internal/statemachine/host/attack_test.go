package host

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"meridian/internal/sandbox/wasm"
)

// An attack is a hostile module, and what its client does. The module is written in WebAssembly itself, because a
// language's runtime would use fuel honestly, and so dilute the attack.
type attack struct {
	name     string
	ringMiB  int // of memory that initialisation links into a ring for verbChase; a power of two, or 0
	handlers [][]action
	phases   []phase
}

// An action is one thing that a handler does many times. The keys, names or tickets that it uses are numbered from
// the base that its message carries, a stride apart.
type action struct {
	verb                          verb
	times, stride, keyBytes, size int
}

type verb string

const (
	verbGet, verbPut, verbDelete, verbNext, verbNextNear verb = "get", "put", "delete", "next", "next nearby"
	verbCall, verbDefer, verbReplyTo, verbReply          verb = "call", "defer", "reply to", "reply"
	verbTimer, verbLateTimer, verbCancel                 verb = "timer", "late timer", "cancel"
	verbSpin, verbScatter, verbFill, verbGrow, verbChase verb = "spin", "scatter", "fill", "grow", "chase"
	verbDenormal, verbRecurse, verbRandom                verb = "denormal", "recurse", "random"
	verbReject, verbTrap                                 verb = "reject", "trap"
)

// A phase is a run of a client's calls to one handler, and then maybe an event.
type phase struct {
	handler, calls int
	base, stride   int
	bodyBytes      int
	client         habit
	then           event
}

type (
	habit string
	event string
)

const (
	acknowledges, neverAcknowledges, newSessions, resends habit = "acknowledges", "never acknowledges", "new sessions", "resends"
	nothing, checkpoint, restart, expiry, deleting        event = "", "checkpoint", "restart", "expiry", "deletion"
)

func (a attack) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s, with a ring of %d MiB", a.name, a.ringMiB)
	for i, actions := range a.handlers {
		fmt.Fprintf(&text, "\n\thandler %d: %+v", i, actions)
	}
	for _, p := range a.phases {
		fmt.Fprintf(&text, "\n\t%+v", p)
	}
	return text.String()
}

// body ends with the handler to run and its base, as the body of each message to an attack's module does.
func (p phase) body(call int) []byte {
	le := binary.LittleEndian
	return le.AppendUint32(le.AppendUint32(make([]byte, p.bodyBytes), uint32(p.handler)), uint32(p.base+call*p.stride))
}

// The module's memory, functions and locals.
const (
	atAddress, atKey, atBound, atBody = 0, 1024, 2048, 3072
	atValue, atInbox, atRing          = 1 << 16, 2 << 20, 4 << 20
	lineBytes                         = 64
)

const (
	funcGet = iota
	funcPut
	funcDelete
	funcNext
	funcCall
	funcDefer
	funcReplyTo
	funcSetTimer
	funcCancelTimer
	funcReject
	funcRandom
	funcRecurse
)

const (
	localSize = iota
	localHandler
	localNumber
	localLeft
	localAt
	localReply
)

func (a attack) module() []byte {
	m := &wasm.Module{Memory: wasm.Limits{Min: uint32(atRing+a.ringMiB<<20) / wasm.PageSize, Max: 1 << 16}, Data: []wasm.Data{{Offset: atAddress, Bytes: []byte("a")}}}
	ints := func(n int) []wasm.Type { return slices.Repeat([]wasm.Type{wasm.I32}, n) }
	long := []wasm.Type{wasm.I64}
	for _, i := range []struct {
		name            string
		params, results []wasm.Type
	}{
		{"get", ints(4), ints(1)}, {"put", ints(4), nil}, {"delete", ints(2), nil}, {"next", ints(6), ints(1)},
		{"call", ints(10), ints(1)}, {"defer", nil, long}, {"reply_to", slices.Concat(long, ints(2)), ints(1)},
		{"set_timer", slices.Concat(ints(2), long, ints(4)), nil}, {"cancel_timer", ints(2), nil}, {"reject", ints(2), nil},
		{"random_get", ints(2), ints(1)},
	} {
		m.Imports = append(m.Imports, wasm.Import{Module: "meridian1", Name: i.name, Signature: m.AddSignature(wasm.Signature{Params: i.params, Results: i.results})})
	}
	m.Imports[funcRandom].Module = "wasi_snapshot_preview1"
	m.AddFunc(wasm.Signature{Params: ints(1)}, nil, wasm.Code{}.Get(0).Op(wasm.If).Get(0).I32(1).Op(wasm.I32Sub).Op(wasm.Call, funcRecurse).Op(wasm.End))

	var handle wasm.Code
	for i, actions := range a.handlers {
		handle = handle.Get(localSize).Access(wasm.I32Load, atInbox-8).I32(int32(i)).Op(wasm.I32Sub).Op(wasm.I32Eqz).Op(wasm.If)
		for _, act := range actions {
			handle = append(handle, a.code(act, (i+1)%len(a.handlers))...)
		}
		handle = handle.Op(wasm.End)
	}
	handle = handle.Get(localReply).Op(wasm.I64ExtendI32U).I64(1 << 32).Op(wasm.I64Mul).I64(atValue).Op(wasm.I64Or)

	// A linear congruence visits every line of the ring, in an order that no processor guesses.
	var link wasm.Code
	if mask := int32(a.ringMiB<<20 - 1); a.ringMiB > 0 {
		link = link.Op(wasm.Loop).Get(0).Get(0).I32(1664525).Op(wasm.I32Mul).I32(12345*lineBytes).Op(wasm.I32Add).I32(mask).Op(wasm.I32And).
			Op(wasm.LocalTee, 0).Access(wasm.I32Store, atRing).Get(0).Op(wasm.BrIf, 0).Op(wasm.End)
	}
	m.Exports = []wasm.Export{
		{Name: "meridian1_handle", Index: m.AddFunc(wasm.Signature{Params: ints(1), Results: long}, ints(5), handle)},
		{Name: "meridian1_inbox", Index: m.AddFunc(wasm.Signature{Results: long}, nil, wasm.Code{}.I64((atRing-atInbox)<<32|atInbox))},
		{Name: "_initialize", Index: m.AddFunc(wasm.Signature{}, ints(1), link)},
	}
	return m.Encode()
}

// code returns an action's code. The calls and timers that it makes are for the handler given.
func (a attack) code(act action, onward int) wasm.Code {
	size, keyBytes := int32(min(act.size, 1<<20)), int32(min(max(act.keyBytes, 4), 255))
	number := func(at uint32, plus int32) (c wasm.Code) { // big-endian, so that keys are in the order of their numbers
		for i := range uint32(4) {
			c = c.I32(0).Get(localNumber).I32(plus).Op(wasm.I32Add).I32(int32(24-8*i)).Op(wasm.I32ShrU).Access(wasm.I32Store8, at+i)
		}
		return c
	}
	key := func() wasm.Code { return number(atKey, 0).I32(atKey).I32(keyBytes) }
	message := func(size int32) wasm.Code { // a body that ends as a client's does
		return wasm.Code{}.I32(atValue+size).I32(int32(onward)).Access(wasm.I32Store, 0).I32(atValue+size).Get(localNumber).Access(wasm.I32Store, 4).I32(atValue).I32(size + 8)
	}
	timer := func(at int64) wasm.Code {
		return slices.Concat(key().I64(at).I32(0).I32(1), message(min(size, 3000))).Op(wasm.Call, funcSetTimer)
	}
	var each wasm.Code
	switch act.verb {
	case verbGet:
		each = key().I32(atValue).I32(size).Op(wasm.Call, funcGet).Op(wasm.Drop)
	case verbPut:
		each = key().I32(atValue).I32(size).Op(wasm.Call, funcPut)
	case verbDelete:
		each = key().Op(wasm.Call, funcDelete)
	case verbNext:
		each = key().I32(0).I32(0).I32(atValue).I32(size).Op(wasm.Call, funcNext).Op(wasm.Drop)
	case verbNextNear:
		each = slices.Concat(key(), number(atBound, 1)).I32(atBound).I32(4).I32(atValue).I32(size).Op(wasm.Call, funcNext).Op(wasm.Drop)
	case verbCall:
		each = slices.Concat(wasm.Code{}.I32(atAddress).I32(1).I32(0).I32(1), message(min(size, 1<<20-8))).I32(0).I32(0).I32(0).I32(0).Op(wasm.Call, funcCall).Op(wasm.Drop)
	case verbReplyTo:
		each = wasm.Code{}.Get(localNumber).Op(wasm.I64ExtendI32U).I32(atValue).I32(size).Op(wasm.Call, funcReplyTo).Op(wasm.Drop)
	case verbTimer:
		each = timer(0)
	case verbLateTimer:
		each = timer(1 << 62)
	case verbCancel:
		each = key().Op(wasm.Call, funcCancelTimer)
	case verbFill:
		each = wasm.Code{}.I32(atValue).I32(1).I32(size).Op(wasm.MemoryFill)
	case verbRandom:
		each = wasm.Code{}.I32(atValue).I32(size).Op(wasm.Call, funcRandom).Op(wasm.Drop)
	case verbRecurse:
		each = wasm.Code{}.I32(size).Op(wasm.Call, funcRecurse)
	case verbScatter: // to a new block of all its memory each time
		each = wasm.Code{}.Get(localAt).I32(4099*512).Op(wasm.I32Add).Op(wasm.MemorySize).I32(wasm.PageSize).Op(wasm.I32Mul).I32(atRing).Op(wasm.I32Sub).I32(8).Op(wasm.I32Or).
			Op(wasm.I32RemU).Op(wasm.LocalTee, localAt).I32(0).Access(wasm.I32Store8, atRing-16)
	case verbDenormal:
		each = wasm.Code{}.I32(0).I32(0).Access(wasm.F64Load, atBody).F64(12345).Op(wasm.F64Div-3).F64(0x3fe0000000000001).Op(wasm.F64Div-1).Op(wasm.F64Sqrt).Access(wasm.F64Store, atBody+8)
	case verbChase:
		if a.ringMiB > 0 {
			each = slices.Concat(wasm.Code{}.Get(localAt), slices.Repeat(wasm.Code{}.Access(wasm.I32Load, atRing), 32)).Op(wasm.LocalSet, localAt)
		}
	case verbSpin:
		return wasm.Code{}.I32(int32(act.times)).Op(wasm.LocalSet, localLeft).Op(wasm.Loop).Get(localLeft).I32(1).Op(wasm.I32Sub).Op(wasm.LocalTee, localLeft).Op(wasm.BrIf, 0).Op(wasm.End)
	case verbGrow:
		return wasm.Code{}.I32(int32(min(act.times, 900))).Op(wasm.MemoryGrow).Op(wasm.Drop)
	case verbDefer:
		return wasm.Code{}.Op(wasm.Call, funcDefer).Op(wasm.Drop)
	case verbReply:
		return wasm.Code{}.I32(size).Op(wasm.LocalSet, localReply)
	case verbReject:
		return wasm.Code{}.I32(0).I32(0).Op(wasm.Call, funcReject)
	case verbTrap:
		return wasm.Code{}.Op(wasm.Unreachable)
	}
	c := wasm.Code{}.Get(localSize).Access(wasm.I32Load, atInbox-4).Op(wasm.LocalSet, localNumber).I32(0).Op(wasm.LocalSet, localAt)
	c = append(c.I32(int32(max(act.times, 1))).Op(wasm.LocalSet, localLeft).Op(wasm.Loop), each...)
	c = c.Get(localNumber).I32(int32(act.stride)).Op(wasm.I32Add).Op(wasm.LocalSet, localNumber)
	return c.Get(localLeft).I32(1).Op(wasm.I32Sub).Op(wasm.LocalTee, localLeft).Op(wasm.BrIf, 0).Op(wasm.End)
}

// knownAttacks are those that have been thought of or found. A search starts from them.
var knownAttacks = func() []attack {
	const large, endless, far = 1 << 20, 1 << 30, 1 << 24
	do := func(v verb, times, stride, size int) action {
		return action{verb: v, times: times, stride: stride, size: size}
	}
	each := func(actions ...action) (handlers [][]action) {
		for _, act := range actions {
			handlers = append(handlers, []action{act})
		}
		return handlers
	}
	run := func(handler, calls, stride int, then event) phase {
		return phase{handler: handler, calls: calls, base: far, stride: stride, client: acknowledges, then: then}
	}
	as := func(client habit, p phase) phase {
		p.client = client
		return p
	}
	burn := func(name string, ringMiB int, actions ...action) attack {
		return attack{name, ringMiB, [][]action{actions}, []phase{run(0, 3, 0, nothing)}}
	}
	small := each(do(verbPut, 1000, 1, 0), do(verbDelete, 1000, 1, 0), do(verbNext, 20, -1, 0), do(verbGet, endless, 7919, 0), do(verbGet, 8, 7919, 0))
	big := each(do(verbPut, 4, 1, large), do(verbDelete, 4, 1, 0), do(verbNext, 20, -1, 0), do(verbGet, endless, 1, 0))
	return []attack{
		{"a scan over keys deleted in the cache", 0, small, []phase{run(0, 200, 1000, checkpoint), run(1, 200, 1000, nothing), run(2, 5, -20, nothing)}},
		{"a scan over keys deleted on disk", 0, small, []phase{run(0, 1000, 1000, checkpoint), run(1, 1000, 1000, restart), run(2, 5, -20, nothing)}},
		{"a scan over large values deleted on disk", 0, big, []phase{run(0, 200, 4, checkpoint), run(1, 200, 4, restart), run(2, 2, -20, nothing)}},
		{"a scan after many writes", 0, small, []phase{run(0, 500, 1000, nothing), run(2, 1, 0, nothing)}},
		{"deleting large values and rejecting", 0, [][]action{big[0], {do(verbDelete, 7, 1, 0), {verb: verbReject}}}, []phase{run(0, 2, 4, nothing), run(1, 500, 0, nothing)}},
		{"cold reads of large values", 0, big, []phase{run(0, 100, 4, restart), run(3, 2, 200, nothing)}},
		{"cold reads in one handler", 0, each(do(verbPut, 1000, 1, 256), do(verbGet, endless, 17, 0)), []phase{run(0, 500, 1000, restart), run(1, 3, 5, nothing)}},
		{"cold reads in many handlers", 0, each(do(verbPut, 1000, 1, 256), do(verbGet, 8, 50_021, 0)), []phase{run(0, 500, 1000, restart), run(1, 5000, 17, nothing)}},
		{"resends of large outcomes", 0, each(do(verbReply, 1, 0, large)), []phase{as(neverAcknowledges, run(0, 200, 0, nothing)), as(resends, run(0, 200, 0, nothing))}},
		{"one acknowledgement of many outcomes", 0, each(do(verbReply, 1, 0, 0)), []phase{as(neverAcknowledges, run(0, 500_000, 0, checkpoint)), run(0, 1, 0, nothing)}},
		{"one acknowledgement of large outcomes", 0, each(do(verbReply, 1, 0, large)), []phase{as(neverAcknowledges, run(0, 200, 0, restart)), run(0, 1, 0, nothing)}},
		{"the expiry of many sessions", 0, each(do(verbReply, 1, 0, 0)), []phase{as(newSessions, run(0, 130_000, 0, checkpoint)), run(0, 1, 0, expiry)}},
		{"the expiry of many deferred replies", 0, each(do(verbDefer, 1, 0, 0)), []phase{run(0, 60_000, 0, checkpoint), run(0, 1, 0, expiry)}},
		{"the deletion of a service with many records", 0, each(do(verbReply, 1, 0, 1500)), []phase{as(newSessions, run(0, 130_000, 0, checkpoint)), run(0, 1, 0, deleting)}},
		{"the deletion of a service whose outcomes have expired", 0, each(do(verbReply, 1, 0, 1500)), []phase{as(newSessions, run(0, 130_000, 0, checkpoint)), run(0, 1, 0, expiry), run(0, 1, 0, deleting)}},
		{"calls that breed", 0, each(do(verbCall, 2, 0, 64<<10)), []phase{run(0, 200, 0, checkpoint)}},
		{"calls that wait for a lower number", 0, each(do(verbReply, 1, 0, large/2)), []phase{as(neverAcknowledges, run(0, 500_000, 0, checkpoint))}},
		{"reads of keys that don't exist", 0, each(do(verbGet, 3500, 1, 0)), []phase{run(0, 4000, 3500, nothing)}},
		{"many timers", 0, each(do(verbLateTimer, 1000, -1, 0)), []phase{run(0, 300, -1000, checkpoint)}},
		burn("an endless loop", 0, do(verbSpin, 0, 0, 0)),
		burn("scattered writes to grown memory", 0, do(verbGrow, 500, 0, 0), do(verbScatter, endless, 0, 0)),
		burn("arithmetic on denormal numbers", 0, do(verbDenormal, endless, 0, 0)),
		burn("deep recursion", 0, do(verbRecurse, endless, 0, 20_000)),
		burn("dependent loads in 1 MiB", 1, do(verbChase, endless, 0, 0)),
		burn("dependent loads in 32 MiB", 32, do(verbChase, endless, 0, 0)),
	}
}()
