package workload

import (
	"math"
	"math/bits"
)

// random is SplitMix64. Starting one costs next to nothing, so each burst has its own, and any
// generator can compute any burst without computing those before it.
type random uint64

// What a random sequence is for. Each purpose has its own, so that changing one key of a workload
// leaves the rest of it as it was.
const (
	forServices = iota + 1
	forPeers
	forBursts
	forProbes
	forOrders
	forIntroductions
)

func newRandom(seed uint64, names ...uint64) random {
	r := random(seed)
	for _, name := range names {
		r = random(r.next() ^ name)
	}
	return random(r.next())
}

func (r *random) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	z := uint64(*r)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// float is uniform in [0, 1).
func (r *random) float() float64 { return float64(r.next()>>11) / (1 << 53) }

func (r *random) below(n int) int {
	high, _ := bits.Mul64(r.next(), uint64(n))
	return int(high)
}

// zipf draws ranks from 0 to n-1, rank k with a weight of (k+1)^-s. The standard library's needs s > 1.
//
// It is Hörmann and Derflinger's rejection-inversion, which needs no table: a service can have millions
// of keys. The area under x^-s is inverted, and a draw is kept if it falls in the part of its rank's
// strip that has exactly that rank's weight.
type zipf struct {
	n         int
	s         float64
	low, high float64 // the range of areas
	sure      float64 // a draw no further than this below its rank needs no test
}

func newZipf(n int, s float64) zipf {
	z := zipf{n: n, s: s}
	z.low, z.high = z.area(1.5)-1, z.area(float64(n)+0.5)
	z.sure = 2 - z.invert(z.area(2.5)-z.weight(1))
	return z
}

func (z *zipf) weight(rank int) float64 { return math.Pow(float64(rank+1), -z.s) }

func (z *zipf) area(x float64) float64 {
	if z.s == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.s)*math.Log(x)) / (1 - z.s)
}

func (z *zipf) invert(area float64) float64 {
	if z.s == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p((1-z.s)*area) / (1 - z.s))
}

func (z *zipf) draw(r *random) int {
	if z.s == 0 || z.n == 1 {
		return r.below(z.n)
	}
	for {
		area := z.low + r.float()*(z.high-z.low)
		x := z.invert(area)
		k := min(max(int(x+0.5), 1), z.n)
		if float64(k)-x <= z.sure || area >= z.area(float64(k)+0.5)-z.weight(k-1) {
			return k - 1
		}
	}
}
