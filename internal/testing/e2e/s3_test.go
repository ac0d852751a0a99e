//go:build slow

package e2e

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const s3ID, s3Secret = "tester", "not-a-secret"

// startS3 runs SeaweedFS on loopback, with its telemetry off, and returns its address. It has the bucket "backups".
func startS3(t *testing.T) string {
	weed, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS's weed is not on PATH")
	}
	u := user{t, t.TempDir()}
	config := filepath.Join(u.home, "s3.json")
	u.must(os.WriteFile(config, fmt.Appendf(nil,
		`{"identities": [{"name": "tester", "actions": ["Admin", "Read", "List", "Write"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, s3ID, s3Secret), 0o600))
	args := []string{
		"-logtostderr", "server", "-dir=" + u.home, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.telemetry.url=",
		"-master.volumeSizeLimitMB=64", "-volume.max=64", "-s3", "-s3.config=" + config, "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	var listeners []net.Listener
	for _, flag := range []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		u.must(err)
		listeners, args = append(listeners, listener), append(args, fmt.Sprintf("-%s=%d", flag, listener.Addr().(*net.TCPAddr).Port))
	}
	for _, listener := range listeners {
		u.must(listener.Close())
	}
	var log bytes.Buffer
	server := exec.CommandContext(t.Context(), weed, args...)
	server.Dir, server.Stderr, server.Env = u.home, &log, []string{"HOME=" + u.home, "TMPDIR=" + u.home}
	u.must(server.Start())
	t.Cleanup(func() {
		if _ = server.Wait(); t.Failed() { // it has been killed
			t.Logf("%s", log.Bytes()[max(0, log.Len()-2000):])
		}
	})

	address := listeners[0].Addr().String()
	s3, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(s3ID, s3Secret, ""), Region: "us-east-1", MaxRetries: 1})
	u.must(err)
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := s3.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}); err == nil {
			return address
		} else if time.Since(began) > waitLimit {
			t.Fatal(err)
		}
	}
}

func TestBackupsInS3(t *testing.T) {
	address, u := startS3(t), newUser(t)
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN", "AWS_REGION", "AWS_DEFAULT_REGION"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_ENDPOINT_URL", "http://"+address)
	u.fails("backup list s3://backups/grid", "AWS_ACCESS_KEY_ID")
	t.Setenv("AWS_ACCESS_KEY_ID", s3ID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	u.fails("backup list s3://backups/grid", "signature")
	t.Setenv("AWS_SECRET_ACCESS_KEY", s3Secret)
	u.fails("backup list s3://missing/grid", "does not exist")
	u.keepBackups("s3://backups/our/grid/")
}
