package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"sync"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/place"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
	"meridian/internal/statemachine/convert"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/modules"
	"meridian/internal/storage/store"
)

// CanRevive reports whether this build can take services from a backup with these formats. A revival reads only services' spaces and
// modules, which need no conversion.
func CanRevive(from versions.Set) bool {
	return convert.Reads(from) && slices.Compare(from, formats.Current) <= 0
}

// A Service is where a backup has one service's pairs. The zero Service has none.
type Service struct {
	space  store.SpaceID
	epoch  uint32
	chunks []chunk
	table  []chunk // those with its group's copy of the registry's table
	reader *chunkReader
	code   *codeReader

	Imported bool               // it began as an import, so it doesn't begin empty if it is newer than the backup
	Foreign  *host.ForeignCalls // if the backup may be of another history. It is good for one Send
}

// A Catalog finds services in a backup, whichever group had them then.
type Catalog map[serviceName]Service

// A serviceName has both of a service's names. A restored grid gives out numbers that its lost future has given to other addresses.
type serviceName struct {
	id      uint32
	address string
}

// ReadCatalog reads a backup's indices.
func ReadCatalog(ctx context.Context, p place.Place, m *Manifest) (Catalog, error) {
	return readCatalog(ctx, p, m, func(x *index) []serviceSpace { return x.Spaces })
}

func readCatalog(ctx context.Context, p place.Place, m *Manifest, spacesOf func(*index) []serviceSpace) (Catalog, error) {
	catalog, reader := Catalog{}, &chunkReader{place: p}
	code := &codeReader{reader: reader, read: map[string][]byte{}}
	arriving, left := map[uint64]serviceName{}, map[uint64]Service{} // by move
	for _, g := range m.Groups {
		x, err := readIndex(ctx, p, g)
		if err != nil {
			return nil, err
		}
		chunks := map[store.SpaceID][]chunk{}
		for _, c := range x.Chunks {
			for _, t := range c.Sums {
				chunks[t.Space] = append(chunks[t.Space], c)
			}
		}
		if g.Group != grid.Registry {
			code.groups = append(code.groups, chunks[keyspace.Modules])
		}
		for _, s := range spacesOf(x) {
			switch name, found := (serviceName{s.Service, s.Address}), (Service{s.Space, s.Epoch, chunks[s.Space], chunks[keyspace.Table], reader, code, false, nil}); {
			case s.Service == 0:
				left[s.Move] = found
			case s.Move != 0:
				arriving[s.Move] = name
			case s.Epoch > catalog[name].epoch:
				catalog[name] = found
			}
		}
	}
	for move, name := range arriving {
		if final, committed := left[move]; committed {
			catalog[name] = final
		}
	}
	return catalog, nil
}

// Find reports false for a service that is newer than the backup.
func (c Catalog) Find(s *apiv1.Service) (Service, bool) {
	found, ok := c[serviceName{s.Id, s.Address}]
	return found, ok
}

// Renumbering returns what a grid with these services has for each of the backup's, by their numbers in the backup.
func (c Catalog) Renumbering(services []*apiv1.Service) map[grid.ServiceID]host.Counterpart {
	byAddress, numbers := map[string]uint32{}, map[grid.ServiceID]host.Counterpart{}
	for _, s := range services {
		byAddress[s.Address] = s.Id
	}
	for name := range c {
		_, isPartition := grid.ClassOf(name.address)
		numbers[grid.ServiceID(name.id)] = host.Counterpart{ID: grid.ServiceID(byAddress[name.address]), Partition: isPartition}
	}
	return numbers
}

// BackedUpMoves returns those of some services' moves that the backup has seen arrive. Their sources' copies are no newer than it.
func (c Catalog) BackedUpMoves(services []*apiv1.Service) (moves []uint64) {
	for _, s := range services {
		if saved, _ := c.Find(s); s.Move != 0 && saved.epoch >= s.Epoch {
			moves = append(moves, s.Move)
		}
	}
	return moves
}

// Sort puts services in the order in which they are quickest to read.
func (c Catalog) Sort(services []*apiv1.Service) {
	slices.SortStableFunc(services, func(a, b *apiv1.Service) int {
		return cmp.Compare(c[serviceName{a.Id, a.Address}].space, c[serviceName{b.Id, b.Address}].space)
	})
}

// pageBytes is where a page is closed, so that it fits the call that carries it.
const pageBytes = 512 << 10

// Send reads a service, and has send call grid.MethodRevive with the pages that load it into its revived self: see host/revival.go. If that has another
// module than the backup's, upgrade must give it the backup's.
func (s Service) Send(ctx context.Context, module []byte, send func(page []byte) error, upgrade func(*apiv1.Module) error) (*host.Estate, error) {
	estate, pages := new(host.Estate), map[host.PageKind][]byte{}
	if s.Imported && s.reader == nil {
		estate = host.EstateOfImport(module)
	}
	flush := func(kind host.PageKind) (err error) {
		if size := len(host.PageFor(math.MaxUint32, nil)) + len(pages[kind]); size > grid.MaxPageBytes { // so that a dry run finds it
			err = fmt.Errorf("a record needs a page of %d bytes, and the most is %d", size, grid.MaxPageBytes)
		} else if len(pages[kind]) > 0 {
			err = send(pages[kind])
		}
		pages[kind] = nil
		return err
	}
	if err := s.reader.eachPair(ctx, s.chunks, s.space, func(key, value []byte) (err error) {
		if s.Foreign != nil {
			if key, value = s.Foreign.Rewrite(key, value); key == nil {
				return nil
			}
		}
		kind := estate.Sort(key, value)
		if kind == host.NoPage {
			return nil
		} else if len(pages[kind])+len(key)+len(value) > pageBytes {
			err = flush(kind)
		}
		pages[kind] = store.AppendPair(pages[kind], key, value)
		return err
	}); err != nil {
		return nil, err
	}
	if err := cmp.Or(flush(host.DataPage), flush(host.RecordPage)); err != nil {
		return estate, err
	}
	if old := estate.Module(); old != nil && !bytes.Equal(old, module) {
		code, err := s.code.find(ctx, old)
		if err == nil {
			err = upgrade(&apiv1.Module{Hash: old, Code: code})
		}
		if err != nil {
			return nil, fmt.Errorf("giving it the code that it had in the backup: %w", err)
		}
	}
	return estate, send(estate.LastPage())
}

// A codeReader finds modules in a backup. The registry of the running grid may have forgotten them.
type codeReader struct {
	reader *chunkReader
	groups [][]chunk // those with each group's modules
	mu     sync.Mutex
	read   map[string][]byte // by hash
}

func (r *codeReader) find(ctx context.Context, hash []byte) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if code, ok := r.read[string(hash)]; ok {
		return code, nil
	}
	for _, chunks := range r.groups {
		var code []byte
		if err := r.reader.eachPair(ctx, chunks, keyspace.Modules, func(key, part []byte) error {
			if modules.IsPart(key, hash) {
				code = append(code, part...)
			}
			return nil
		}); err != nil {
			return nil, err
		}
		if sum := sha256.Sum256(code); bytes.Equal(sum[:], hash) { // a group may have had only its first parts
			r.read[string(hash)] = code
			return code, nil
		}
	}
	return nil, fmt.Errorf("the backup has no module %x", hash)
}

// A chunkReader keeps the last few chunks, since hundreds of small services may share one.
type chunkReader struct {
	place  place.Place
	mu     sync.Mutex
	recent map[string]func() ([]byte, error) // by their hashes
}

func (r *chunkReader) eachPair(ctx context.Context, chunks []chunk, space store.SpaceID, visit func(key, value []byte) error) error {
	for _, c := range chunks {
		pairs, err := r.read(ctx, c)
		if err == nil {
			err = store.EachOfSpace(pairs, space, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *chunkReader) read(ctx context.Context, c chunk) ([]byte, error) {
	const most = 32
	hash := c.hash()
	r.mu.Lock()
	if r.recent == nil || len(r.recent) > most {
		r.recent = map[string]func() ([]byte, error){}
	}
	if r.recent[hash] == nil {
		r.recent[hash] = sync.OnceValues(func() ([]byte, error) { return c.read(ctx, r.place) })
	}
	read := r.recent[hash]
	r.mu.Unlock()
	return read()
}
