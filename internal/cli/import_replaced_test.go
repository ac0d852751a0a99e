package cli

import (
	"context"
	"errors"
	"io"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/backup/archive"
)

type takenPages struct {
	apiv1connect.UnimplementedGridHandler
	pages chan string
}

func (s takenPages) Import(_ context.Context, r *connect.Request[apiv1.ImportRequest]) (*connect.Response[apiv1.ImportResponse], error) {
	s.pages <- string(r.Msg.Page)
	return connect.NewResponse(new(apiv1.ImportResponse)), nil
}

// S1610.
func TestAnImportSendsTheFileThatItHasChecked(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s.export")
	export := func(page string) {
		if err := writeWhole(path, func(to io.Writer) error {
			w := archive.NewWriter(to)
			return errors.Join(
				w.Write(&apiv1.ExportResponse{Part: &apiv1.ExportResponse_Head{Head: &apiv1.ExportHead{Address: "s"}}}),
				w.Write(&apiv1.ExportResponse{Part: &apiv1.ExportResponse_Page{Page: []byte(page)}}),
				w.Write(&apiv1.ExportResponse{Part: &apiv1.ExportResponse_End{End: new(apiv1.ExportEnd)}}))
		}); err != nil {
			t.Fatal(err)
		}
	}
	export("checked")
	file, sections, err := openArchive(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	export("newer")
	taken := takenPages{pages: make(chan string, 2)}
	_, handler := apiv1connect.NewGridHandler(taken)
	server := httptest.NewServer(handler)
	defer server.Close()
	r := &remote{api: apiv1connect.NewGridClient(server.Client(), server.URL), errOut: io.Discard}
	r.config.Timeout = time.Minute
	if err := r.load(t.Context(), file, sections[0].Summary, &apiv1.Service{Address: "s"}, func(int) {}); err != nil {
		t.Fatal(err)
	}
	if page := <-taken.pages; page != "checked" {
		t.Errorf("it has sent the page %q", page)
	}
}
