//go:build slow

package hostile

import (
	"strconv"
	"testing"
	"time"

	"meridian/internal/sandbox/guestbuild"
)

// A scan was charged 5 µs, and for the bytes that it was given. But it reads a block of each table that covers its key,
// and a block that ends with a large value has a megabyte. The service is ordinary Go, and has little memory.
func TestScansBesideLargeValuesDoNotHoldUpTheirGroup(t *testing.T) {
	const photos = 250
	r := besiege(t)
	code, err := guestbuild.Dir(t.Context(), "testdata/album")
	r.must(err)
	r.must(r.deployCode(code, placed(0, "album")))
	for i := range photos {
		_, err := r.operator.Call(t.Context(), "album", "add", []byte(strconv.Itoa(i*101%photos)))
		r.must(err)
	}
	time.Sleep(2 * time.Second)
	calm, term := r.probe("calm"), r.term(0)
	time.Sleep(2 * time.Second)
	r.judge(calm, "before")
	began := time.Now()
	_, err = r.operator.Call(t.Context(), "album", "titles", []byte("3400"))
	t.Logf("one call took %v, with %d elections: %v", time.Since(began), r.term(0)-term, err)
	r.judge(calm, "beside that call")
	const fitting = "170" // about as many as do: a handler that runs out of fuel doesn't run again
	_, err = r.operator.Call(t.Context(), "album", "titles", []byte(fitting))
	r.must(err)
	r.outlast("album", "again", fitting)
}
