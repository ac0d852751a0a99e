package sdk

import "unsafe"

// This file is the guest's side of docs/abi.md. It runs for every message on
// every replica, so it allocates nothing and touches little memory.

var (
	calls      index[func(*Context, []byte) ([]byte, error)]
	outcomes   index[func(*Context, Outcome) error]
	timers     index[func(*Context, []byte) error]
	timeouts   index[func(*Context, Ticket, []byte) ([]byte, error)]
	migrations index[func(*Context) error]
	queries    index[func(*Context, []byte) ([]byte, error)]
	current    Context

	// space holds the message and, after it, the handler's values and buffers.
	// Nothing in it is ever freed: the host puts memory back after each message.
	space struct {
		used  uint32 // beside the message, so that the host has one place less to put back
		words [(spaceSize + spareSize) / 8]uint64
	}
)

const (
	spaceSize = 64 << 10
	// spareSize follows the space, and is never given out. The host can write there when the space is used up. Otherwise
	// it would have to be asked twice for each value, at twice the price.
	spareSize = 16 << 10
)

// Serve makes s the module's service. Call it from init: main never runs.
func Serve(s Service) {
	calls.fill(s.Calls)
	outcomes.fill(s.Outcomes)
	timers.fill(s.Timers)
	timeouts.fill(s.Timeouts)
	migrations.fill(s.Migrations)
	queries.fill(s.Queries)
}

// header is the start of a message.
type header struct {
	now                                 int64
	seed                                uint64
	kind, status                        uint16
	method, self, caller, context, body uint32
}

// A message is read where the host has put it.
type message = *header

func (h *header) selfAddress() string   { return text(h.field(h.method, h.self)) }
func (h *header) callerAddress() string { return text(h.field(h.method+h.self, h.caller)) }

// field returns n of the bytes that follow the header.
func (h *header) field(from, n uint32) []byte {
	return bytesAt(unsafe.Add(unsafe.Pointer(h), unsafe.Sizeof(*h)+uintptr(from)), n)
}

const (
	kindCall = iota
	kindOutcome
	kindTimer
	kindTimeout
	kindMigration
	kindQuery
)

//lint:ignore U1000 the host calls it
//go:wasmexport meridian1_inbox
func inbox() uint64 {
	warmUp()
	current.message = (*header)(unsafe.Pointer(&space.words))
	return pack(unsafe.Pointer(&space.words), spaceSize)
}

//lint:ignore U1000 the host looks for it
//go:wasmexport meridian1_queries
func knowsQueries() {}

//lint:ignore U1000 the host calls it
//go:wasmexport meridian1_handle
func handle(size uint32) uint64 {
	h := (*header)(unsafe.Pointer(&space.words))
	if space.used = size; size > spaceSize {
		h = fetchMessage(size)
	}
	// Offsets are uintptrs, since Go masks a uint32 at each use. For the same reason this doesn't use h.field.
	at := unsafe.Add(unsafe.Pointer(h), unsafe.Sizeof(*h))
	method, key := textAt(at, uintptr(h.method)), keyOf(*(*uint64)(at), uintptr(h.method))
	at = unsafe.Add(at, uintptr(h.method)+uintptr(h.self)+uintptr(h.caller))
	context := bytesAt(at, h.context)
	body := bytesAt(unsafe.Add(at, h.context), h.body)

	switch h.kind {
	case kindCall:
		if handler := calls.find(key, method); handler != nil {
			reply, err := handler(&current, body)
			if err != nil {
				reject(err)
			}
			return pack(data(reply), uint32(len(reply)))
		}
	case kindOutcome:
		if handler := outcomes.find(key, method); handler != nil {
			if err := handler(&current, Outcome{Status(h.status), body, context}); err != nil {
				conclude(err)
			}
			return 0
		}
	}
	return handleOthers(h.kind, key, method, context, body)
}

//go:noinline
func fetchMessage(size uint32) *header {
	space.used, current.message = 0, (*header)(data(make([]byte, size+8))) // keyOf reads a word
	hostReadMessage(unsafe.Pointer(current.message))
	return current.message
}

// handleOthers is apart so that the usual messages run a small function.
func handleOthers(kind uint16, key uint64, method string, context, body []byte) uint64 {
	switch kind {
	case kindCall:
		hostReject("unknown method " + method)
		return 0
	case kindQuery:
		handler := queries.find(key, method)
		if handler == nil {
			hostReject("unknown query " + method)
			return 0
		}
		reply, err := handler(&current, body)
		if err != nil {
			reject(err)
		}
		return pack(data(reply), uint32(len(reply)))
	case kindTimer:
		if handler := timers.find(key, method); handler != nil {
			conclude(handler(&current, body))
			return 0
		}
	case kindTimeout:
		if handler := timeouts.find(key, method); handler != nil {
			conclude(timeOut(handler, *(*Ticket)(data(context)), body))
			return 0
		}
	case kindMigration:
		if handler := migrations.find(key, method); handler != nil {
			conclude(handler(&current))
			return 0
		}
	}
	panic("unknown method " + method) // a reject would end the timer or the outcome, and an upgrade may bring its handler
}

// timeOut sends what a timeout's handler returns, unless the handler has answered the call by itself.
func timeOut(handler func(*Context, Ticket, []byte) ([]byte, error), t Ticket, body []byte) error {
	reply, err := handler(&current, t, body)
	if err != nil {
		return err
	}
	if err := current.ReplyTo(t, reply); err != nil && err != ErrNoTicket {
		panic("the reply was refused: " + err.Error()) // so the timeout is tried again
	}
	return nil
}

// conclude ends a timer or an outcome. Its handler may pass on a callee's "unknown method", which the host would take for a missing handler.
func conclude(err error) {
	if err != nil {
		hostReject("the handler returned: " + err.Error())
	}
}

//go:noinline
func reject(err error) { hostReject(err.Error()) }

// host makes the imports look like a Host.
type host struct{}

func (host) Identity() string {
	const room = 255
	to := buffer(room)
	return text(to[:hostCaller(data(to), room)])
}

func (host) Get(key string) ([]byte, bool) {
	at, room := freeSpace()
	n := hostGet(key, at, room+spareSize)
	if n < 0 {
		return nil, false
	}
	if uint32(n) <= room {
		space.used += uint32(n)
		return bytesAt(at, uint32(n)), true
	}
	value, fetched := toHeap(uint32(n))
	if !fetched {
		hostGet(key, data(value), uint32(n))
	}
	return value, true
}

func (host) Next(from, to string) (key string, value []byte, ok bool) {
	at, room := freeSpace()
	n := hostNext(from, to, at, room+spareSize)
	if n < 0 {
		return "", nil, false
	}
	entry, fetched := toHeap(uint32(n)) // where a long scan's can be collected
	if !fetched {
		hostNext(from, to, data(entry), uint32(n))
	}
	keyEnd := 4 + *(*uint32)(data(entry))
	return text(entry[4:keyEnd]), entry[keyEnd:], true
}

// toHeap returns n new bytes. If the host had room to write them after the used space, it moves them from there.
func toHeap(n uint32) (b []byte, fetched bool) {
	at, room := freeSpace()
	if b = newEntry(int(n)); n > room+spareSize {
		return b, false
	}
	copy(b, bytesAt(at, n))
	clear(bytesAt(at, n)) // free space is zero, which buffer relies on
	return b, true
}

// entries is the rest of an allocation that small values and entries share.
var entries []byte

func newEntry(n int) []byte {
	const sharedBytes = 2048
	if n > sharedBytes/4 {
		return make([]byte, n)
	}
	if n > len(entries) {
		entries = make([]byte, sharedBytes)
	}
	entry := entries[:n:n]
	entries = entries[n:]
	return entry
}

func (host) Put(key string, value []byte) { hostPut(key, text(value)) }
func (host) Delete(key string)            { hostDelete(key) }
func (host) Defer() uint64                { return hostDefer() }
func (host) CancelTimer(name string)      { hostCancelTimer(name) }
func (host) Destroy()                     { hostDestroy() }

func (host) Publish(topic string, body []byte) error { return refusals[hostPublish(topic, text(body))] }

func (host) Call(address, method string, body []byte, onOutcome string, context []byte) error {
	return refusals[hostCall(address, method, text(body), onOutcome, text(context))]
}

func (host) CallBy(deadline int64, address, method string, body []byte, onOutcome string, context []byte) error {
	return refusals[hostCallBy(address, method, text(body), onOutcome, text(context), deadline)]
}

func (host) DeferUntil(at int64, onTimeout string, body []byte) uint64 {
	return hostDeferUntil(at, onTimeout, text(body))
}

func (host) ReplyTo(ticket uint64, body []byte) error {
	return refusals[hostReplyTo(ticket, text(body))]
}

func (host) SetTimer(name string, at int64, method string, body []byte) {
	hostSetTimer(name, at, method, text(body))
}

// refusals are indexed by the codes that imports return.
var refusals = [...]error{nil, ErrUnknownAddress, ErrNoRoom, ErrTooLarge, ErrNoTicket}

func buffer(n int) []byte {
	at, room := freeSpace()
	if uint(n) > uint(room) {
		return make([]byte, 0, n)
	}
	space.used += uint32(n)
	return bytesAt(at, uint32(n))[:0]
}

func freeSpace() (unsafe.Pointer, uint32) {
	return unsafe.Add(unsafe.Pointer(&space.words), space.used), spaceSize - space.used
}

// bytesAt is unsafe.Slice without its overflow check, which is a long multiplication here. The array is so long that n needs no check.
func bytesAt(p unsafe.Pointer, n uint32) []byte { return (*[1 << 32]byte)(p)[:n:n] }

func textAt(p unsafe.Pointer, n uintptr) string { return text((*[1 << 32]byte)(p)[:n]) }

func data(b []byte) unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(b)) }
func text(b []byte) string         { return unsafe.String(unsafe.SliceData(b), len(b)) }

func pack(p unsafe.Pointer, size uint32) uint64 { return uint64(size)<<32 | uint64(uintptr(p)) }

// A string is passed as its address and its size.

//go:wasmimport meridian1 read_message
//go:noescape
func hostReadMessage(to unsafe.Pointer)

//go:wasmimport meridian1 caller
//go:noescape
func hostCaller(to unsafe.Pointer, room uint32) uint32

//go:wasmimport meridian1 reject
//go:noescape
func hostReject(reason string)

//go:wasmimport meridian1 get
//go:noescape
func hostGet(key string, to unsafe.Pointer, room uint32) int32

//go:wasmimport meridian1 put
//go:noescape
func hostPut(key, value string)

//go:wasmimport meridian1 delete
//go:noescape
func hostDelete(key string)

//go:wasmimport meridian1 next
//go:noescape
func hostNext(from, end string, to unsafe.Pointer, room uint32) int32

//go:wasmimport meridian1 call
//go:noescape
func hostCall(address, method, body, onOutcome, context string) uint32

//go:wasmimport meridian1 call_by
//go:noescape
func hostCallBy(address, method, body, onOutcome, context string, deadline int64) uint32

//go:wasmimport meridian1 defer
func hostDefer() uint64

//go:wasmimport meridian1 defer_until
//go:noescape
func hostDeferUntil(at int64, onTimeout, body string) uint64

//go:wasmimport meridian1 reply_to
//go:noescape
func hostReplyTo(ticket uint64, body string) uint32

//go:wasmimport meridian1 set_timer
//go:noescape
func hostSetTimer(name string, at int64, method, body string)

//go:wasmimport meridian1 cancel_timer
//go:noescape
func hostCancelTimer(name string)

//go:wasmimport meridian1 destroy
func hostDestroy()

//go:wasmimport meridian1 publish
//go:noescape
func hostPublish(topic, body string) uint32
