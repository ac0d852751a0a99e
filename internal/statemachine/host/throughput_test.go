package host

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
	"meridian/internal/testing/testservice"
)

// BenchmarkThroughput applies entries shaped like those of the throughput workload to one replica of each group, on one
// thread, with no log or network. An operation is one call between groups, with both its handlers. The native guest does to
// the host what the workload's service does, and so shows the host and the store alone. Tenants have quotas, which they
// stay within, and their services are open to all.
func BenchmarkThroughput(b *testing.B) {
	for _, guest := range []string{"native", "wasm"} {
		for _, tenants := range []int{0, 1, 10} {
			b.Run(fmt.Sprintf("guest=%s/tenants=%d", guest, tenants), func(b *testing.B) {
				modules, load := [][]byte{[]byte("code")}, func([]byte) (sandbox.Program, error) { return new(nativeGuest), nil }
				if guest == "wasm" {
					modules, load = wasmGuests(b, 1)
				}
				newTraffic(b, modules, load, tenants).measure()
			})
		}
	}
	b.Run("guest=wasm/modules=101", func(b *testing.B) {
		modules, load := wasmGuests(b, 101)
		newTraffic(b, modules, load, 0).measure()
	})
}

// wasmGuests compiles the workload's service once. Each module has a copy of that machine code, and a last byte that tells it apart.
func wasmGuests(b *testing.B, n int) (modules [][]byte, load func([]byte) (sandbox.Program, error)) {
	code, err := testservice.Build(b.Context())
	first := b.TempDir()
	if engine, _ := sandbox.NewEngine(first); err == nil {
		err = engine.Check(code)
	}
	var engines []*sandbox.Engine
	for i := 0; i < n && err == nil; i++ {
		cache := b.TempDir()
		err = os.CopyFS(cache, os.DirFS(first))
		engine, _ := sandbox.NewEngine(cache)
		modules, engines = append(modules, append(slices.Clip(code), byte(i))), append(engines, engine)
	}
	if err != nil {
		b.Fatal(err)
	}
	return modules, func(module []byte) (sandbox.Program, error) { return engines[module[len(code)]].Load(code) }
}

const (
	trafficGroups, trafficServices, trafficKeys = 4, 2500, 350
	trafficPeers, trafficBurst, burstsPerEntry  = 16, 32, 8
	entryGap, checkpointGap                     = 2 * time.Millisecond, 2 * time.Second // 512,000 calls a second
)

type traffic struct {
	*rand.Rand
	b       *testing.B
	groups  [trafficGroups]trafficGroup
	rows    []*control.Row
	callers [trafficServices]grid.Caller
	peers   [trafficServices][trafficPeers]int
	numbers [trafficServices]uint64 // of the last call from each service's client
	waiting [trafficServices]bool   // for that call's reply
	now     grid.Time

	applying, saving time.Duration
	replied          int
}

type trafficGroup struct {
	*machine.Machine
	store *store.Store
	next  machine.Inputs
	sent  [trafficGroups]uint64
}

func (t *traffic) check(err error) {
	if err != nil {
		t.b.Fatal(err)
	}
}

// skewed returns a function that draws numbers below n by Zipf's law.
func (t *traffic) skewed(n int, skew float64) func() int {
	sums, total := make([]float64, n), 0.0
	for i := range sums {
		total += math.Pow(float64(i+1), -skew)
		sums[i] = total
	}
	return func() int { return sort.SearchFloat64s(sums, t.Float64()*total) }
}

func newTraffic(b *testing.B, modules [][]byte, load func([]byte) (sandbox.Program, error), tenants int) *traffic {
	t := &traffic{Rand: rand.New(rand.NewPCG(1, 2)), b: b, now: grid.Time(500_000 * time.Hour)}
	var hashes [][]byte
	var deploys []byte
	for _, code := range modules {
		hash := sha256.Sum256(code)
		module := &control.Message{Kind: &control.Message_Module{Module: &control.Module{Hash: hash[:], Code: code}}}
		hashes, deploys = append(hashes, hash[:]), wire.Bytes(deploys, module.Encode())
	}
	callee := t.skewed(trafficServices, 0.7)
	for i := range trafficServices {
		t.rows = append(t.rows, &control.Row{Service: uint32(i + 1), Address: fmt.Sprint("app-", i), Owner: uint32(i % trafficGroups), Epoch: 1, Module: hashes[i%len(hashes)]})
		if tenants > 0 {
			name := fmt.Sprint("tenant", i/trafficGroups%tenants)
			t.rows[i].Access, t.callers[i] = &control.Access{Tenant: name, OpenToAll: true}, grid.NewCaller(name, "client", false)
		}
		for j := range t.peers[i] {
			t.peers[i][j] = callee()
		}
	}
	for id := range t.groups {
		g := &t.groups[id]
		s, err := store.Open(vfs.NewMem(), "state", store.Options{CacheBytes: 512 << 20, BlockCacheBytes: 64 << 20, Log: slog.New(slog.DiscardHandler)})
		t.check(err)
		b.Cleanup(func() { s.Close() })
		g.store = s
		g.Machine, err = machine.Open(grid.GroupID(id), s, &defaults.Shared, func(env *machine.Env, saved []byte) (machine.Logic, error) { return Load(env, saved, load) })
		t.check(err)
		g.Lead(true)
		rows := &control.Message{Kind: &control.Message_Rows{Rows: &control.Rows{Rows: t.rows}}}
		news := wire.Bytes(slices.Clip(deploys), rows.Encode())
		for i := range tenants {
			quota := &control.Quota{Tenant: fmt.Sprint("tenant", i), Bytes: 1 << 40, Millicores: 100_000}
			news = wire.Bytes(news, (&control.Message{Kind: &control.Message_Quota{Quota: quota}}).Encode())
		}
		g.next = g.next.Slice(grid.Registry, 1, news)
		for i := id; i < trafficServices; i += trafficGroups {
			t.apply(id, t.clientCall(nil, i, testservice.MethodFill, testservice.FillBody(testservice.Values{Seed: uint64(i), Bytes: 64}, 0, trafficKeys)))
		}
	}
	return t
}

func (t *traffic) clientCall(calls []byte, service int, method string, body []byte) []byte {
	t.numbers[service]++
	t.waiting[service] = true
	n := t.numbers[service]
	c := grid.ClientCall{To: grid.ServiceID(service + 1), Epoch: 1, Number: n, Received: n - 1, FirstSent: t.now, Caller: t.callers[service], Method: []byte(method), Body: body}
	return wire.Bytes(calls, c.Append(nil))
}

func (t *traffic) apply(id int, calls []byte) {
	g := &t.groups[id]
	entry, err := machine.OpenEntry(machine.Entry(t.now, &control.Observations{WorkMicros: 48000}, g.next.Calls(calls)))
	t.check(err)
	g.next = g.next[:0]
	began := process.ThreadTime()
	out, err := g.Apply(entry)
	t.applying += process.ThreadTime() - began
	t.check(err)
	for _, f := range out.Frames {
		for r, a := wire.Read(f.Data[1:]), (grid.Answer{}); r.More(); {
			if a.Read(&r); a.Status == grid.Replied {
				t.replied, t.waiting[a.Service-1] = t.replied+1, false
			}
		}
	}
	for _, u := range out.Streams {
		if u.Peer != grid.Registry {
			peer := &t.groups[u.Peer]
			for _, slice := range u.Slices {
				g.sent[u.Peer]++
				peer.next = peer.next.Slice(grid.GroupID(id), g.sent[u.Peer], slice.Data)
			}
			peer.next = peer.next.Ack(grid.GroupID(id), u.Received)
		}
	}
	if g.store.WantsMemory() {
		g.store.Provide()
	}
}

func (t *traffic) checkpoint(g *trafficGroup) {
	began := process.ThreadTime()
	c := g.Cut()
	t.saving += process.ThreadTime() - began
	t.check(c.Write())
	g.store.Finish(c)
}

// run makes at least so many calls, and waits for their outcomes. It returns how many it made.
func (t *traffic) run(calls int) int {
	key, bursts := t.skewed(trafficKeys, 0.9), 0
	var entry, body, request []byte
	for t.replied = 0; bursts*trafficBurst < calls; {
		t.now = t.now.Add(entryGap)
		for id := range t.groups {
			entry = entry[:0]
			for range burstsPerEntry {
				caller := t.IntN(trafficServices/trafficGroups)*trafficGroups + id
				for t.waiting[caller] {
					caller = (caller + trafficGroups) % trafficServices
				}
				body = body[:0]
				for range trafficBurst {
					q := testservice.Request{ID: t.Uint64(), Write: true, Keys: []uint32{uint32(key())}}
					request = q.Append(request[:0])
					body = testservice.AppendStep(body, t.rows[t.peers[caller][t.IntN(trafficPeers)]].Address, 32+t.IntN(97), request)
				}
				entry, bursts = t.clientCall(entry, caller, testservice.MethodDrive, body), bursts+1
			}
			if t.apply(id, entry); time.Duration(t.now)%checkpointGap == 0 {
				t.checkpoint(&t.groups[id])
			}
		}
	}
	for i := range 4 * trafficGroups {
		t.apply(i%trafficGroups, nil)
	}
	if t.replied != bursts {
		t.b.Fatalf("%d of %d bursts were answered", t.replied, bursts)
	}
	return bursts * trafficBurst
}

func (t *traffic) measure() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	t.run(min(t.b.N, 300_000))
	t.xs()
	t.applying, t.saving = 0, 0
	t.b.ReportAllocs()
	t.b.ResetTimer()
	calls := float64(t.run(t.b.N))
	t.b.ReportMetric(float64(t.applying)/calls, "apply-ns/call")
	t.b.ReportMetric(float64(t.saving)/calls, "save-ns/call")
}

type nativeGuest struct {
	key   [16]byte
	value [2048]byte
}

var chainKey, methodCall, methodGather = []byte("h"), []byte(testservice.MethodCall), []byte("g")

func (n *nativeGuest) Run(h sandbox.Host, m *sandbox.Message, _ int64) (used int64, err error) {
	le, be := binary.LittleEndian, binary.BigEndian
	do := func(failure error) {
		if failure != nil {
			err = failure
		}
	}
	switch r := wire.Read(m.Body); string(m.Method) {
	case testservice.MethodFill:
		do(h.Put(chainKey, n.value[:32]))
		for key := range uint32(trafficKeys) {
			do(h.Put(be.AppendUint32(append(n.key[:0], 'v'), key), n.value[:64]))
		}
	case testservice.MethodDrive:
		ticket, failure := h.Defer()
		for do(failure); r.More(); {
			address, size := r.Bytes(), r.Uint()
			copy(n.value[:], r.Bytes())
			do(h.Call(address, methodCall, n.value[:size], methodGather, le.AppendUint64(n.key[:0], ticket)[:10], 0))
		}
		do(h.Put(le.AppendUint64(append(n.key[:0], 'd'), ticket), append(n.value[:0], trafficBurst)))
	case testservice.MethodCall:
		chain, _ := h.Get(chainKey)
		copy(n.value[:], chain)
		le.PutUint64(n.value[:], r.Fixed())
		_, _, key := r.Uint(), r.Uint(), r.Uint()
		do(h.Put(chainKey, n.value[:32]))
		do(h.Put(be.AppendUint32(append(n.key[:0], 'v'), uint32(key)), n.value[:64]))
		do(h.Reply(n.value[:11]))
	default:
		key := append(append(n.key[:0], 'd'), m.Context[:8]...)
		results, _ := h.Get(key)
		results = append(append(append(n.value[:0], results...), 0, 0, 0), m.Body...)
		if results[0]--; m.Status != sandbox.Replied {
			do(sandbox.ErrTrap)
		} else if results[0] > 0 {
			do(h.Put(key, results))
		} else {
			do(h.Delete(key))
			do(h.ReplyTo(le.Uint64(m.Context), results))
		}
	}
	return 2 * sandbox.FuelPerMicrosecond, err
}
