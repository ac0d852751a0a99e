package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"meridian/internal/backup/place"
	"meridian/internal/storage/store"
)

// An object names stored data. The last part of its name is the SHA-256 of the data before it was compressed.
type object struct {
	Name  string `json:"name"`
	Bytes int64  `json:"bytes"`           // as it is stored
	Plain bool   `json:"plain,omitempty"` // it is not compressed
}

var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false)) // the options are valid
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(1<<30))
		return d
	})
)

func writeObject(ctx context.Context, p place.Place, id string, data []byte) (object, error) {
	o := object{Name: path.Join(dataFolder, id, hashOf(data)), Plain: !compressible(data)}
	if !o.Plain {
		data = encoder().EncodeAll(data, make([]byte, 0, encoder().MaxEncodedSize(len(data))))
	}
	o.Bytes = int64(len(data))
	return o, p.Put(ctx, o.Name, data)
}

// compressible tries a few samples. Compressing is most of a backup's work, even where it gains nothing.
func compressible(data []byte) bool {
	const samples, sampleBytes = 4, 16 << 10
	for part := range slices.Chunk(data, max(sampleBytes, len(data)/samples+1)) {
		if sample := part[:min(len(part), sampleBytes)]; len(encoder().EncodeAll(sample, nil)) < len(sample)*9/10 {
			return true
		}
	}
	return false
}

func (o object) read(ctx context.Context, p place.Place) ([]byte, error) {
	data, err := p.Get(ctx, o.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, o.damage("is missing")
	} else if err != nil {
		return nil, err
	}
	if !o.Plain {
		data, err = decoder().DecodeAll(data, nil)
	}
	if err != nil || hashOf(data) != path.Base(o.Name) {
		return nil, o.damage("doesn't match its checksum")
	}
	return data, nil
}

// A damage is an ErrDamaged of one object.
type damage struct{ name, what string }

func (o object) damage(what string) error { return damage{o.Name, what} }

func (d damage) Error() string {
	return fmt.Sprintf("the backup is %v: %s %s", ErrDamaged, d.name, d.what)
}
func (damage) Unwrap() error { return ErrDamaged }

// A stock has the objects in a place's data folder, by name.
type stock map[string]place.Object

func takeStock(ctx context.Context, p place.Place) (stock, error) {
	objects, err := p.List(ctx, dataFolder)
	s := make(stock, len(objects))
	for _, o := range objects {
		s[o.Name] = o
	}
	return s, err
}

// check finds what can be found without reading the object.
func (s stock) check(o object) error {
	found, there := s[o.Name]
	switch _, marked := s[o.Name+damagedSuffix]; {
	case !there:
		return o.damage("is missing")
	case marked || found.Bytes != o.Bytes:
		return o.damage("doesn't match its checksum")
	}
	return nil
}

// An index describes one group's state at the cut.
type index struct {
	LogIndex uint64         `json:"log_index"`
	Spaces   []serviceSpace `json:"spaces,omitempty"`
	Deleted  []serviceSpace `json:"deleted,omitempty"` // only for their usage. Earlier releases list none
	Chunks   []chunk        `json:"chunks"`            // in order
}

// A serviceSpace is an apiv1.ServiceSpace.
type serviceSpace struct {
	Service uint32        `json:"service,omitempty"`
	Address string        `json:"address,omitempty"`
	Epoch   uint32        `json:"epoch,omitempty"`
	Move    uint64        `json:"move,omitempty"`
	Space   store.SpaceID `json:"space,omitempty"`
}

// A total is a store.Total.
type total struct {
	Space  store.SpaceID `json:"space"`
	Digest uint64        `json:"digest"`
}

func totalsOf(all []store.Total) (totals []total) {
	for _, t := range all {
		totals = append(totals, total{t.Space, t.Sum.Digest})
	}
	return totals
}

// check holds the chunks against the digest that each service has kept up at every write, so it finds what a disk has lost or changed.
func (x *index) check() error {
	sums := map[store.SpaceID]uint64{}
	for _, c := range x.Chunks {
		for _, t := range c.Sums {
			sums[t.Space] += t.Digest
		}
	}
	for _, c := range x.Chunks {
		for _, t := range c.Claims {
			if sums[t.Space] != t.Digest {
				return fmt.Errorf("its space %x adds up to %016x, and should to %016x", t.Space, sums[t.Space], t.Digest)
			}
		}
	}
	return nil
}

func readIndex(ctx context.Context, p place.Place, g Group) (*index, error) {
	text, err := g.Index.read(ctx, p)
	if err != nil {
		return nil, err
	}
	x := new(index)
	return x, json.Unmarshal(text, x)
}

// eachObject visits all that a backup needs, as far as its indices can be read. It goes on after errors, and returns the worst.
func eachObject(ctx context.Context, p place.Place, m *Manifest, visit func(object) error) (fault error) {
	for _, g := range m.Groups {
		x, err := readIndex(ctx, p, g)
		if fault = worse(fault, worse(visit(g.Index), err)); err != nil {
			continue
		}
		for _, c := range x.Chunks {
			for _, o := range c.objects() {
				fault = worse(fault, visit(o))
			}
		}
	}
	return fault
}

const defaultWorkers = 4

// each calls do with the numbers below n, so many at once, until one fails. With one worker it starts no goroutine, so a simulation can run it.
func each(ctx context.Context, workers, n int, do func(ctx context.Context, i int) error) error {
	all, inner := errgroup.WithContext(ctx)
	all.SetLimit(workers)
	for i := 0; i < n && inner.Err() == nil; i++ {
		if workers > 1 {
			all.Go(func() error { return do(inner, i) })
		} else if err := do(inner, i); err != nil {
			return errors.Join(err, all.Wait())
		}
	}
	return cmp.Or(all.Wait(), ctx.Err())
}
