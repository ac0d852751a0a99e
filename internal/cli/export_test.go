package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/backup/archive"
)

func TestAnExportOntoALinkReplacesItsTarget(t *testing.T) {
	dir := t.TempDir()
	target, link, device := filepath.Join(dir, "target"), filepath.Join(dir, "link"), filepath.Join(dir, "device")
	for _, err := range []error{os.WriteFile(target, []byte("old"), 0o600), os.Symlink(target, link), os.Symlink(os.DevNull, device)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	write := func(w io.Writer) error { _, err := io.WriteString(w, "new"); return err }
	if err := writeWhole(link, write); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(target); string(got) != "new" {
		t.Errorf("the link's target holds %q", got)
	}
	if writeWhole(device, write) == nil {
		t.Error("a link to a device was taken for a file")
	}
	for _, path := range []string{link, device} {
		if _, err := os.Readlink(path); err != nil {
			t.Errorf("a link was replaced: %v", err)
		}
	}
}

type failingExport struct {
	apiv1connect.UnimplementedGridHandler
}

func (failingExport) Export(context.Context, *connect.Request[apiv1.ExportRequest], *connect.ServerStream[apiv1.ExportResponse]) error {
	return connect.NewError(connect.CodeUnavailable, errors.New("replica 0/2 is catching up"))
}

func TestAnExportThatFailsAtOnceDoesNotSayThatItsTimeWasUp(t *testing.T) {
	_, handler := apiv1connect.NewGridHandler(failingExport{})
	server := httptest.NewServer(handler)
	defer server.Close()
	r := &remote{api: apiv1connect.NewGridClient(server.Client(), server.URL), errOut: io.Discard}
	_, err := r.export(t.Context(), new(apiv1.ExportRequest), archive.NewWriter(io.Discard).Write, func(int) {})
	if text := fmt.Sprint(err); !strings.Contains(text, "catching up") || strings.Contains(text, "no answer within") || strings.Contains(text, "take effect") {
		t.Errorf("the error is %s", text)
	}
}

// limitedExport refuses the first request for its token's rate.
type limitedExport struct {
	apiv1connect.UnimplementedGridHandler
	refused atomic.Bool
}

func (e *limitedExport) Export(_ context.Context, _ *connect.Request[apiv1.ExportRequest], out *connect.ServerStream[apiv1.ExportResponse]) error {
	if e.refused.Swap(true) {
		return out.Send(&apiv1.ExportResponse{Part: &apiv1.ExportResponse_End{End: new(apiv1.ExportEnd)}})
	}
	err := connect.NewError(connect.CodeResourceExhausted, nil)
	err.Meta().Set("Meridian-Code", "rate_limited")
	return err
}

func TestAnExportWaitsForItsTokensRate(t *testing.T) {
	_, handler := apiv1connect.NewGridHandler(new(limitedExport))
	server := httptest.NewServer(handler)
	defer server.Close()
	r := &remote{api: apiv1connect.NewGridClient(server.Client(), server.URL), errOut: io.Discard}
	r.config.Timeout = time.Minute
	if _, err := r.exportTo(t.Context(), new(apiv1.ExportRequest), filepath.Join(t.TempDir(), "a")); err != nil {
		t.Error(err)
	}
}

// L1542.
func TestAnExportThatWasOvertakenDoesNotReplaceTheLaterOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s.export")
	write := func(text string, meanwhile func()) error {
		return writeWhole(path, func(w io.Writer) error {
			_, err := io.WriteString(w, text)
			meanwhile()
			return err
		})
	}
	var later error
	earlier := write("old", func() { later = write("new", func() {}) })
	if got, _ := os.ReadFile(path); string(got) != "new" || earlier == nil || later != nil {
		t.Errorf("the file has %q, the earlier export got %v, and the later one %v", got, earlier, later)
	}
}

// P1632.
func TestALeftoverThatCannotBeRemovedStopsNoExport(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s.export")
	if err := errors.Join(os.MkdirAll(path+partialInfix+"1/kept", 0o700), writeWhole(path, func(io.Writer) error { return nil })); err != nil {
		t.Error(err)
	}
}

// P1632.
func TestOfExportsThatFinishTogetherOneSucceeds(t *testing.T) {
	dir := t.TempDir()
	for round := range 200 {
		path := filepath.Join(dir, fmt.Sprint(round))
		var writing, writers sync.WaitGroup
		writing.Add(2)
		for range 2 {
			writers.Go(func() { _ = writeWhole(path, func(io.Writer) error { writing.Done(); writing.Wait(); return nil }) })
		}
		writers.Wait()
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
}

// P5340.
func TestAClassIsNotAskedOfAnOlderGrid(t *testing.T) {
	_, handler := apiv1connect.NewGridHandler(olderGrid{})
	server := httptest.NewServer(handler)
	defer server.Close()
	r := &remote{api: apiv1connect.NewGridClient(server.Client(), server.URL), errOut: io.Discard}
	r.cmd, r.check = exportCommand(), r.checkBuild
	err := exportClass(t.Context(), r, &apiv1.ExportRequest{Address: "account"}, nil, filepath.Join(t.TempDir(), "a"))
	if !strings.Contains(fmt.Sprint(err), "the grid's own program") {
		t.Errorf("the error is %v", err)
	}
}

type olderGrid struct {
	apiv1connect.UnimplementedGridHandler
}

func (olderGrid) Where(context.Context, *connect.Request[apiv1.WhereRequest]) (*connect.Response[apiv1.WhereResponse], error) {
	err := connect.NewError(connect.CodeInvalidArgument, nil)
	err.Meta().Set(apiv1.FormatsHeader, "27.8.20.7.6.4")
	return nil, err
}
