// Package scripted makes up a handler's reads and writes from a seed, so that a real service and a map can run the same ones.
package scripted

import "strconv"

// A Store is what sdk.Context has of one.
type Store interface {
	Get(key string) ([]byte, bool)
	Put(key string, value []byte)
	Delete(key string)
	Scan(from, to string) func(yield func(key string, value []byte) bool)
}

// A Shape is the kind of data that a service keeps.
type Shape struct{ Keys, ValueBytes uint64 }

type run struct{ state, digest uint64 }

func (r *run) below(n uint64) uint64 {
	r.state = r.state*6364136223846793005 + 1442695040888963407
	return r.state >> 33 % n
}

func (r *run) see(b []byte) {
	for _, c := range b {
		r.digest = (r.digest ^ uint64(c)) * 1099511628211
	}
	r.digest = r.digest*31 + 1
}

// Run returns a digest of all that the script has read, and whether its handler is then to fail. Half of the scripts neither
// delete nor scan, since the host treats those apart.
func Run(s Store, shape Shape, seed uint64) (digest uint64, fail bool) {
	r := run{state: seed}
	kinds, key := 6+4*r.below(2), ""
	for range 1 + r.below([]uint64{3, 3, 12, 80}[r.below(4)]) {
		if key == "" || r.below(3) > 0 {
			key = "k" + strconv.FormatUint(r.below(1+r.below(shape.Keys)), 10)
		}
		switch kind := r.below(kinds); {
		case kind < 3:
			value, first := make([]byte, r.below(1+r.below(shape.ValueBytes))), r.below(256)
			for i := range value {
				value[i] = byte(first + uint64(i))
			}
			s.Put(key, value)
		case kind < 6:
			if value, ok := s.Get(key); ok {
				r.see(value)
			}
			r.see(nil)
		case kind < 9:
			s.Delete(key)
		default:
			r.scan(s, key)
		}
	}
	return r.digest, r.below(8) == 0
}

// scan changes some of what it meets, and looks at the values only afterwards.
func (r *run) scan(s Store, from string) {
	var values [][]byte
	for key, value := range s.Scan(from, "l") {
		switch values = append(values, []byte(key), append(value, 1)); r.below(8) {
		case 0:
			s.Delete(key)
		case 1:
			s.Put(key+"0", nil)
		}
		if len(values) == 16 {
			break
		}
	}
	for _, value := range values {
		r.see(value)
	}
}
