package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// A checkpoint's state replaces the last one, so both must fit on the disk. What is large and outlasts checkpoints is better
// kept as pieces, each of which is written once. They pass the cache by, since their owner has them in memory anyway.

// A Pile is what one checkpoint changes of a set of pieces. Each pile has a space to itself, above all others.
type Pile struct {
	Number  uint16
	Changes []Piece // in the order of their ids
	Lowest  uint64  // no piece with a lower id is left
}

// A Piece is written, or deleted if it has no data. It may change only by growing at its end.
type Piece struct {
	ID       uint64
	Data     []byte
	OldBytes int // that the disk has under its id
}

// pieceChunkBytes is the size of the pairs that a piece is cut into. One that has grown has only its last pair written again.
const pieceChunkBytes = 4 << 10

func pileSpace(number uint16) SpaceID { return 0xff<<56 | SpaceID(number) }

// pieceKey is of the part of a piece that begins at an offset.
func pieceKey(pile uint16, id uint64, offset int) []byte {
	return be.AppendUint32(be.AppendUint64(appendSpaceKey(nil, pileSpace(pile), inSpaceData), id), uint32(offset))
}

// Attach adds piles to a checkpoint, in the order of their numbers. Their data must not change until Write returns.
func (c *Checkpoint) Attach(piles []Pile) { c.piles = piles }

func (p *Pile) write(t *table, n *census) {
	n.begin(pileSpace(p.Number))
	for _, piece := range p.Changes {
		at := min(len(piece.Data), piece.OldBytes) / pieceChunkBytes * pieceChunkBytes
		for ; at < max(len(piece.Data), piece.OldBytes); at += pieceChunkBytes {
			if key := pieceKey(p.Number, piece.ID, at); at < len(piece.Data) {
				n.write(t, key, piece.Data[at:min(at+pieceChunkBytes, len(piece.Data))], true)
			} else {
				n.write(t, key, nil, false)
			}
		}
	}
}

// reclaimPieces gives back the room of the oldest deleted pieces at once. Compactions find the others.
func (s *Store) reclaimPieces(piles []Pile) error {
	for _, p := range piles {
		if p.Changes[0].ID < p.Lowest {
			gone := pebble.KeyRange{Start: arrivalKey(pileSpace(p.Number)), End: pieceKey(p.Number, p.Lowest, 0)}
			if err := s.excise(gone); err != nil {
				return err
			}
		}
	}
	return nil
}

// Pieces returns a pile as of the last checkpoint, by id.
func (s *Store) Pieces(pile uint16) (map[uint64][]byte, error) {
	r := dataRange(pileSpace(pile), nil)
	snap, err := s.pin(r, false)
	if err != nil {
		return nil, err
	}
	defer snap.Close()
	pieces := map[uint64][]byte{}
	return pieces, snap.read(func(it *pebble.Iterator) {
		it.SetBounds(r.Start, r.End)
		for ok := it.First(); ok; ok = it.Next() {
			key := it.Key()[dataPrefixBytes:]
			if len(key) != 8+4 {
				s.fail(fmt.Errorf("%w: a piece's key is malformed", ErrDamaged))
				return
			}
			pieces[be.Uint64(key)] = append(pieces[be.Uint64(key)], it.Value()...)
		}
	})
}
