package convert

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"io/fs"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/host/routes"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry"
	"meridian/internal/storage/store"
)

var formatsOf26 = []int{26, 7, 19, 6, 6, 4}

// A sample is a host in a state that is too rare for the recordings of whole grids. It is named for that state.
// The encoders of 4810e2f4 have written Saved and Pairs, and the live ones of format 20 have written Want from the same host.
type sample struct {
	Group grid.GroupID
	Saved []byte
	Pairs []pair
	Want  []byte // a layout.Host
	Rows  []routes.Row
}

type pair struct {
	Space      store.SpaceID
	Key, Value []byte
}

func eachSample(t *testing.T, test func(*testing.T, *sample)) {
	archive, err := zip.OpenReader("testdata/format-19.zip")
	check(t, err)
	defer archive.Close()
	for _, file := range archive.File {
		t.Run(file.Name, func(t *testing.T) {
			text, err := fs.ReadFile(archive, file.Name)
			check(t, err)
			s := new(sample)
			check(t, json.Unmarshal(text, s))
			test(t, s)
		})
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// disk returns a store with the sample's checkpoint, in a machine that has no streams.
func (s *sample) disk(t testing.TB) *store.Store {
	disk, err := store.Open(vfs.NewMem(), "state", store.Options{CacheBytes: 1 << 20, BlockCacheBytes: 1 << 20})
	check(t, err)
	t.Cleanup(func() { disk.Close() })
	for _, p := range s.Pairs {
		disk.Set(p.Space, p.Key, p.Value)
	}
	checkpoint := disk.Cut(2, [][]byte{emptyMachine(), s.Saved})
	check(t, checkpoint.Write())
	disk.Finish(checkpoint)
	return disk
}

func emptyMachine() []byte { return append([]byte{format26.machine}, make([]byte, 2+8+4+1)...) }

// split takes a host's checkpoint of the present format apart.
func split(t *testing.T, saved []byte) (*layout.Host, []byte) {
	message, r := new(layout.Host), wire.Read(saved[1:])
	check(t, proto.Unmarshal(r.Bytes(), message))
	return message, r.Rest()
}

func TestAHostOfAnEarlierReleaseLoadsWhole(t *testing.T) {
	eachSample(t, func(t *testing.T, s *sample) {
		disk := s.disk(t)
		var h *host.Host
		var converted []byte
		build := machine.Build{Formats: []int{27}, Convert: State}
		_, err := build.Rehearse(formatsOf26, s.Group, disk, &(*limits.Set)(nil).OrDefault().Shared, func(env *machine.Env, saved []byte) (_ machine.Logic, err error) {
			converted = saved
			h, err = host.Load(env, saved, func([]byte) (sandbox.Program, error) { return nil, fs.ErrNotExist })
			return h, err
		})
		check(t, err)

		got, rest := split(t, converted)
		want := new(layout.Host)
		check(t, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(s.Want, want))
		for _, a := range want.Arrivals {
			a.InLog = false // an earlier release's is a copy like any other
		}
		var mirrored []*layout.Offer // so its source has to offer it
		for _, d := range want.Departures {
			if d.Mirror != nil {
				mirrored = append(mirrored, d.Offer)
			}
		}
		for _, old := range want.OldCopies {
			mirrored = append(mirrored, old.Offer)
		}
		for _, o := range mirrored {
			if !o.InRounds && o.Mirrored == 0 {
				o.Mirrored = o.Since
			}
		}
		if !proto.Equal(got, want) {
			t.Errorf("got  %v\nwant %v\nIf the converter is meant to set a new field, set that in want.", got, want)
		}
		// A sample lacks the copy of an arriving service, so its host forgets that copy's batches.
		if _, again := split(t, slices.Concat(h.Save()...)); len(got.Arrivals) == 0 && !bytes.Equal(again, rest) {
			t.Errorf("the host has loaded\n%x\nand saves\n%x", rest, again)
		}

		var rows []routes.Row
		disk.Scan(1, nil, nil, func(key, value []byte) bool {
			if len(key) == 4 { // longer ones are of tenants
				row, err := routes.ReadRow(value)
				check(t, err)
				rows = append(rows, row)
			}
			return true
		})
		if !slices.Equal(rows, s.Rows) {
			t.Errorf("the rows are %v, and were %v", rows, s.Rows)
		}
	})
}

// The list of condemned groups ends a checkpoint, and has no count. The store's checksum finds a cut in that.
func TestACheckpointThatIsCutShortIsRefused(t *testing.T) {
	eachSample(t, func(t *testing.T, s *sample) {
		want, disk := new(layout.Host), (&sample{}).disk(t)
		check(t, proto.Unmarshal(s.Want, want))
		whole := append(emptyMachine(), s.Saved...)
		for length := range len(whole) - len(want.Condemned) {
			if _, _, err := State(formatsOf26, s.Group, disk, whole[:length]); err == nil {
				t.Fatalf("%d bytes of %d were converted", length, len(whole))
			}
		}
	})
}

// A format can't be raised without a conversion.
func TestThisPackageWritesThePresentLayouts(t *testing.T) {
	if set := slices.Concat(machine.Formats, host.Formats, registry.Formats); !present.areOf(set) {
		t.Errorf("this build has the formats %v", set)
	}
}
