package transfer

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

// A stillWorld has no time and no network.
type stillWorld struct{ world.World }

func (stillWorld) Elapsed() time.Duration                 { return 0 }
func (stillWorld) Random() uint64                         { return 1 }
func (stillWorld) Send(grid.NodeID, grid.Channel, []byte) {}
func (stillWorld) Do(func())                              {}
func (stillWorld) After(time.Duration, func())            {}

// L282: the operator empties the disk of a peer that is blamed for a wrong state.
func TestAPeerIsBlamedOnlyForAStateThatItSentAlone(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func() *store.Store {
		s, err := store.Open(vfs.NewMem(), "store", store.Options{IngestBytes: 1})
		must(err)
		t.Cleanup(func() { s.Close() })
		return s
	}
	source := open()
	for _, key := range []string{"a", "b", "c"} {
		source.Set(1, []byte(key), nil)
	}
	c := source.Cut(1, nil)
	c.Claim([]store.Total{{Space: 1}}) // which the pairs don't add up to
	must(c.Write())
	source.Finish(c)
	snapshot, err := source.Pin()
	must(err)
	defer snapshot.Close()

	var blamed []bool
	p := &Puller{
		Sizes: grid.AllOf(3), Store: open(), World: stillWorld{}, Lane: stillWorld{}, PageBytes: 1, BytesPerSecond: 1 << 20, Budget: newAccount(),
		Limits: &(*limits.Set)(nil).OrDefault().Transfer, NearBytes: new(limits.DiskBytes),
		NeedImage: func(bool) {}, Cached: func() {}, Progressed: func([]Status) {}, Event: func(string) {}, Failed: must,
		Refused: func(_ int, alone bool, _ error) { blamed = append(blamed, alone) },
	}
	defer p.Close()
	p.Restore(0, 0, Wait{}, nil)
	for i, step := range []struct {
		what    string
		between func(l *pull) // after the first page
		alone   bool
	}{
		{"one sender", func(*pull) {}, true},
		{"a change of sender", func(l *pull) {
			p.changeSender(l, page{image: store.ImageID{Index: 1, Pin: l.image.Pin + 1}, Page: store.Page{Next: l.at.Next}})
		}, false},
		{"one sender after that", func(*pull) {}, true},
		{"a restart, which forgets the senders", func(*pull) { p.Close(); p.Restore(0, 0, Wait{}, nil) }, false},
	} {
		for n := 0; len(blamed) == i; n++ {
			if n == 1 {
				step.between(p.pulls[0])
			}
			l := p.pulls[0]
			next, err := snapshot.ReadPage(l.at.Next, 1)
			must(err)
			p.write(l, page{image: store.ImageID{Index: 1, Pin: uint64(i+1) << 16}, Page: next})
		}
		if blamed[i] != step.alone {
			t.Errorf("%s: the last sender was blamed: %t", step.what, blamed[i])
		}
	}
}
