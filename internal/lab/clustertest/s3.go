package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"larchfield.example/unidose/internal/ops/cluster"
)

// S3Secret is that of the one user of StartS3's server.
const S3Secret = "only-for-a-test"

// StartS3 runs SeaweedFS on this machine's loopback until the test ends, and sets the environment to use it.
// It returns the URL of an empty bucket. It skips the test unless the command weed is installed.
func StartS3(t *testing.T) (place string) {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil || testing.Short() {
		t.Skip("it runs SeaweedFS's weed")
	}
	port, release, err := cluster.ReservePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	server := exec.Command("weed", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=64", "-volume.max=100", "-s3", "-s3.port.iceberg=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock")
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		server.Args = append(server.Args, fmt.Sprintf("-%s.port=%d", part, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, port+2*i+1))
	}
	address := fmt.Sprint("127.0.0.1:", port)
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": S3Secret, "AWS_SESSION_TOKEN": "", "AWS_ENDPOINT_URL_S3": "http://" + address,
	} {
		t.Setenv(name, value)
	}
	server.Dir = t.TempDir()
	server.Env = append(os.Environ(), "TMPDIR="+server.Dir)
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4("tester", S3Secret, ""), MaxRetries: 1})
	for began := time.Now(); client != nil && time.Since(began) < 2*time.Minute; time.Sleep(200 * time.Millisecond) {
		if err = client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}); err == nil {
			return "s3://backups"
		}
	}
	t.Fatal(err)
	return ""
}
