//go:build slow

package e2e

import (
	"crypto/rand"
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian/internal/sandbox/guestbuild"
)

// inOwnNetwork reports whether the test has a loopback device of its own, which carries 1 Gbit/s. If it hasn't, it has been run again with one.
func inOwnNetwork(t *testing.T) bool {
	const variable = "MERIDIAN_TEST_OWN_NETWORK"
	const limit = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && tc qdisc add dev lo root tbf rate 1gbit burst 512kb latency 5ms"
	if os.Getenv(variable) != "" {
		return true
	}
	if out, err := exec.Command("unshare", "-Urn", "sh", "-c", limit).CombinedOutput(); err != nil {
		t.Skipf("this needs a network namespace, ip and tc: %v: %s", err, out)
	}
	again := exec.CommandContext(t.Context(), "unshare", "-Urn", "sh", "-c", limit+` && exec "$0" "$@"`, os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), variable+"=1")
	if out, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, strings.TrimSpace(string(out)))
	}
	return false
}

// Nearly all that passes is from one leader, so the device stands for its uplink. Six copies of the module take over two election timeouts.
func TestALargeModuleIsDeployedAndMovedOnANetworkOfOneGigabit(t *testing.T) {
	t.Parallel()
	if !inOwnNetwork(t) {
		return
	}
	u := newUser(t)
	code, err := guestbuild.Dir(t.Context(), "../../../examples/counter")
	u.must(err)
	section := append([]byte("\x03pad"), make([]byte, 15<<20-len(code))...)
	rand.Read(section[4:])
	large := slices.Concat(code, binary.AppendUvarint([]byte{0}, uint64(len(section))), section)
	u.must(os.WriteFile(filepath.Join(u.home, "large.wasm"), large, 0o600))

	u.run("up --detach --groups 2 --port 0")
	u.run("deploy large.wasm --address large --group 0 --timeout 1m")
	u.prints("call large add 1", "1")
	u.run("move large --to 1")
	u.prints("call large add 1", "2")
	u.run("deploy examples/counter --address small --group 1")
}
