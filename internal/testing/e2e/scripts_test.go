//go:build slow

package e2e

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/e2e/scripted"
)

var scriptRounds = flag.Int("script-rounds", 6, "of moves and faults, while services run random scripts")

// Writes wait in a queue, a cache knows which keys the disk lacks, and a copy is made of records that no checkpoint has. None of that may show.
func TestServicesReadWhatAMapWouldThroughMovesAndFaults(t *testing.T) {
	for name, tuning := range map[string]string{"usual": `{}`, "tight": `{"cache_bytes": 1048576, "checkpoint_bytes": 262144, "keep_log_bytes": 262144}`} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			o := localgrid.Options{Dir: u.gridDir(), Groups: 2, Replicas: 3, Gateways: 2}
			u.must(json.Unmarshal([]byte(tuning), &o.Tuning))
			g := gridtest.StartWarm(t, o)
			c, err := client.New(client.Config{Gateways: g.Gateways(), Token: g.Token(), Timeout: waitLimit})
			u.must(err)
			defer c.Close()
			module, err := filepath.Abs("testdata/scripts")
			u.must(err)
			var addresses []string
			var callers sync.WaitGroup
			var checked atomic.Int64
			ctx, stop := context.WithCancel(t.Context())
			defer callers.Wait()
			defer stop()
			for _, shape := range []scripted.Shape{{Keys: 4, ValueBytes: 20}, {Keys: 300, ValueBytes: 100}, {Keys: 3000, ValueBytes: 300}, {Keys: 20_000, ValueBytes: 1000}, {Keys: 200, ValueBytes: 8000}} {
				for range 2 {
					address := fmt.Sprint("s", len(addresses))
					u.run("deploy %s --address %s", module, address)
					addresses = append(addresses, address)
					callers.Go(func() { runScripts(ctx, t, c.NewSession(), address, shape, &checked) })
				}
			}
			for round := 0; round < *scriptRounds && !t.Failed(); round++ {
				goal := checked.Load() + 3000
				u.waitUntil("the calls go on", func() bool { return checked.Load() >= goal || t.Failed() })
				var moving sync.WaitGroup
				for _, address := range addresses {
					if to := rand.IntN(3); to < 2 { // a move may be refused, or aborted
						moving.Go(func() { _, _, _ = u.try(nil, fmt.Sprintf("move %s --to %d", address, to)) })
					}
				}
				time.Sleep(rand.N(300 * time.Millisecond))
				strikeAndMend(u, g)
				moving.Wait()
			}
			t.Logf("%d calls were checked\n%s", checked.Load(), u.run("status"))
		})
	}
}

func strikeAndMend(u user, g *localgrid.Grid) {
	group := []grid.GroupID{0, 1, grid.Registry}[rand.IntN(3)]
	leader, err := g.Leader(u.Context(), group)
	u.must(err)
	victims := [][]*localgrid.Node{nil, {leader}, {leader}, g.Group(group)[rand.IntN(3):][:1], g.Group(group)}[rand.IntN(5)]
	harm := (*localgrid.Node).Kill
	if len(victims) == 1 && rand.IntN(3) == 0 {
		harm = (*localgrid.Node).Wipe
	}
	for _, n := range victims {
		u.must(harm(n))
	}
	time.Sleep(rand.N(time.Second))
	for _, n := range victims {
		u.must(n.Restart())
	}
	ctx, cancel := context.WithTimeout(u.Context(), waitLimit)
	defer cancel()
	u.must(g.WaitReady(ctx))
}

// runScripts keeps several calls under way, so that they share entries.
func runScripts(ctx context.Context, t *testing.T, session *client.Session, address string, shape scripted.Shape, checked *atomic.Int64) {
	model := sortedMap{values: map[string][]byte{}}
	for ctx.Err() == nil && !t.Failed() {
		var calls sync.WaitGroup
		for range 1 + rand.IntN(24) {
			seed := rand.Uint64()
			want, fails := scripted.Run(&model, shape, seed)
			model.end(fails)
			body, _ := binary.Append(nil, binary.LittleEndian, []uint64{shape.Keys, shape.ValueBytes, seed})
			calls.Add(1)
			session.Go(address, "run", body, func(reply client.Reply, err error) {
				defer calls.Done()
				asAsked := errors.Is(err, client.ErrRejected) && (strings.Contains(err.Error(), "as asked") || seed%8 == 0)
				if checked.Add(1); fails && !asAsked || !fails && (err != nil || binary.LittleEndian.Uint64(reply.Body) != want) {
					t.Errorf("script %d of %s gave %x, %v; a map gives %x, and fails: %t", seed, address, reply.Body, err, want, fails)
				}
			})
		}
		calls.Wait()
		time.Sleep(rand.N(20 * time.Millisecond))
	}
}

// A sortedMap is a scripted.Store with transactions.
type sortedMap struct {
	values map[string][]byte
	keys   []string // all that it has ever had, in order
	undo   []func()
}

func (m *sortedMap) end(failed bool) {
	for i := len(m.undo) - 1; failed && i >= 0; i-- {
		m.undo[i]()
	}
	m.undo = nil
}

func (m *sortedMap) set(key string, value []byte) {
	old := m.values[key]
	m.undo, m.values[key] = append(m.undo, func() { m.values[key] = old }), value
	if i, found := slices.BinarySearch(m.keys, key); !found {
		m.keys = slices.Insert(m.keys, i, key)
	}
}

func (m *sortedMap) Get(key string) ([]byte, bool) { return m.values[key], m.values[key] != nil }
func (m *sortedMap) Put(key string, value []byte)  { m.set(key, append([]byte{}, value...)) }
func (m *sortedMap) Delete(key string)             { m.set(key, nil) }

func (m *sortedMap) Scan(from, to string) func(func(string, []byte) bool) {
	return func(yield func(string, []byte) bool) {
		for i, _ := slices.BinarySearch(m.keys, from); i < len(m.keys) && m.keys[i] < to; i++ {
			if value, ok := m.Get(m.keys[i]); ok && !yield(m.keys[i], slices.Clone(value)) {
				return
			}
		}
	}
}
