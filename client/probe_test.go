package client

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"meridian/api/v1/apiv1connect"
)

// S1651. Probes get no answer, as if they waited in a tunnel's buffer behind an upload or a download.
func TestARequestOutlastsAProbeThatWaitsBehindATransfer(t *testing.T) {
	t.Parallel()
	for name, upload := range map[string]int{"upload": 1 << 20, "download": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			probes := make(chan struct{}, 100)
			slow := "http://" + servePlainHTTP2(t, func(w http.ResponseWriter, r *http.Request) {
				switch io.Copy(io.Discard, r.Body); r.URL.Path {
				case "/healthz":
					probes <- struct{}{}
					<-r.Context().Done()
				case "/download":
					for ; r.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
						io.WriteString(w, "more")
						http.NewResponseController(w).Flush()
					}
				default:
					for range 2 {
						select {
						case <-probes:
						case <-r.Context().Done():
						}
					}
				}
			})
			c := clientOf(t, slow, slow)
			post := func(path string) io.ReadCloser {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://grid"+path, bytes.NewReader(make([]byte, upload)))
				response, err := c.api.Do(request)
				if err != nil {
					t.Fatal(err)
				}
				return response.Body
			}
			if upload == 0 {
				download := post("/download")
				defer download.Close()
				go io.Copy(io.Discard, download)
			}
			post(apiv1connect.GridPinProcedure).Close()
		})
	}
}
