package e2e

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

// H802. The client learns the message's seed, which is all that differs between messages but for the secret.
func TestAClientThatKnowsTheSeedCannotTellAServicesRandomBytes(t *testing.T) {
	t.Parallel()
	u := newWarmUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.must(os.CopyFS(filepath.Join(u.home, "lottery"), os.DirFS("testdata/lottery")))
	u.run("deploy ./lottery --address lottery")
	var public, drawn uint64
	if _, err := fmt.Sscan(u.run("call lottery draw"), &public, &drawn); err != nil {
		t.Fatal(err)
	}
	const step = 0x9e3779b97f4a7c15
	seed := unmix(public) - step
	if unmix(drawn)+step == seed || drawn == rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, " %d lottery", seed))).Uint64() {
		t.Errorf("%d follows from %d", drawn, public)
	}
}

// unmix inverts SplitMix64's output function.
func unmix(z uint64) uint64 {
	z = (z ^ z>>31 ^ z>>62) * 0x319642b2d24d8ec3
	z = (z ^ z>>27 ^ z>>54) * 0x96de1b173f119089
	return z ^ z>>30 ^ z>>60
}
