// This service runs much of Go's library, and some ordinary code, on numbers that are drawn from the call. It replies with a digest.
package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/big"
	"math/bits"
	"math/cmplx"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"meridian/sdk"
)

func init() { sdk.Serve(sdk.Service{Calls: sdk.Calls{"run": run}}) }
func main() {}

var pattern = regexp.MustCompile(`([1-4]\d|7+)[5-9]{1,3}`)

func integers(w io.Writer, a, b uint64) {
	if seat := b % 64; int64(a)&(1<<seat) > 0 || seat >= 60 {
		fmt.Fprint(w, "taken")
	}
	fmt.Fprint(w, bits.LeadingZeros64(a), bits.TrailingZeros64(b), bits.OnesCount32(uint32(int8(a))), bits.Rem64(a, b, b|1))
	fmt.Fprint(w, a%(b|1), int64(a)%int64(b|1), int32(a)%int32(b|1), float64(a), float32(b))
}

// Floats are written as text, in which all NaNs are alike.
func floats(w io.Writer, x, y float64) {
	for _, f := range []func(float64) float64{math.Sin, math.Tan, math.Exp, math.Log, math.Sqrt, math.Erf, math.Gamma, math.Round} {
		fmt.Fprint(w, f(x))
	}
	fmt.Fprint(w, math.Pow(x, y), math.Mod(x, y), math.Copysign(x, y), min(x, y), math.FMA(x, y, x), cmplx.Sqrt(complex(x, y)))
}

func run(_ *sdk.Context, body []byte) ([]byte, error) {
	random, digest := rand.New(rand.NewChaCha8(sha256.Sum256(body))), sha256.New()
	numbers := make([]uint64, 16)
	for i := range numbers {
		numbers[i] = random.Uint64() >> (random.IntN(2) * random.IntN(64))
	}
	for pair := range slices.Chunk(numbers, 2) {
		integers(digest, pair[0], pair[1])
		floats(digest, float64(int64(pair[0]))/float64(pair[1]), float64(int16(pair[1]))/64)
	}
	slices.Sort(numbers)
	text, _ := json.Marshal(numbers)
	err := json.Unmarshal(text, &numbers)
	power := new(big.Int).Exp(new(big.Int).SetBytes(text[:32]), big.NewInt(65537), new(big.Int).SetBytes(text[8:32]))
	fmt.Fprint(digest, numbers, power, pattern.FindAllIndex(text, -1), crc32.ChecksumIEEE(text), time.Unix(random.Int64N(1<<33), 0).UTC())
	return digest.Sum(nil), err
}
