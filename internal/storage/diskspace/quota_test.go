package diskspace_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/diskspace"
)

// A quota is a ballast, and the other files of its owner.
type quota struct{ limit, files, ballast int64 }

func (q *quota) Size() int64       { return q.ballast }
func (q *quota) Adopt(string) bool { return false }

func (q *quota) Resize(bytes int64) error { return q.charge(&q.ballast, bytes-q.ballast) }

func (q *quota) charge(account *int64, bytes int64) error {
	if q.files+q.ballast+bytes > q.limit {
		return syscall.EDQUOT
	}
	*account += bytes
	return nil
}

func TestAQuotaIsAFullDiskThoughTheDiskLooksEmpty(t *testing.T) {
	const reserve = 16 << 20
	q := &quota{limit: 10 * reserve}
	space := diskspace.New(emptyDisk{vfs.NewMem(), 1 << 40}, ".", reserve, q)
	q.files = q.limit - reserve
	if err := space.Write(reserve/4, func() error { return q.charge(&q.files, reserve/4) }); err != nil {
		t.Fatalf("the reserve has not made way: %v", err)
	}
	for _, freed := range []int64{0, reserve} {
		q.files -= freed
		if usage := space.Measure(); usage.Available != q.limit-q.files || q.ballast != min(reserve, usage.Available) {
			t.Errorf("%+v is measured as %+v", q, usage)
		}
	}
	if q.limit *= 2; space.Measure().Low() {
		t.Error("the disk is low, though the quota has been raised")
	}
}
