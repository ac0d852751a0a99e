package place

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A bucket is a Place under a prefix of an S3 bucket.
type bucket struct {
	client       *minio.Client
	name, prefix string // the prefix is empty, or ends in a slash
}

// openBucket takes its server and its keys from the environment, and from nowhere else. There is no default for either, so a
// missing variable never sends every tenant's data to a server that the operator hasn't named.
func openBucket(name string, stallTimeout time.Duration) (Place, error) {
	name, prefix, _ := strings.Cut(name, "/")
	endpoint, err := url.Parse(cmp.Or(variable("AWS_ENDPOINT_URL_S3"), variable("AWS_ENDPOINT_URL")))
	id, secret := variable("AWS_ACCESS_KEY_ID"), variable("AWS_SECRET_ACCESS_KEY")
	switch {
	case name == "" || strings.ContainsAny(name, "@:?") || strings.Contains(prefix, "?"):
		return nil, errors.New("a bucket is named as s3://BUCKET/PREFIX. Its server and keys come from AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case err != nil || endpoint.Host == "" || endpoint.Scheme != "https" && endpoint.Scheme != "http" || strings.Trim(endpoint.Path, "/") != "":
		return nil, errors.New("set AWS_ENDPOINT_URL to the S3 server, with no path, such as https://s3.eu-west-1.amazonaws.com")
	case id == "" || secret == "":
		return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the keys for the bucket")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns // so that every writer keeps its connection
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(id, secret, variable("AWS_SESSION_TOKEN")), Transport: wholeAnswers{transport, stallTimeout},
		Secure: endpoint.Scheme == "https", Region: cmp.Or(variable("AWS_REGION"), variable("AWS_DEFAULT_REGION")),
	})
	return &bucket{client, name, strings.TrimLeft(path.Clean("/"+prefix)+"/", "/")}, err
}

func variable(name string) string { return strings.TrimSpace(os.Getenv(name)) }

func (b *bucket) String() string { return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix, "/") }

// Writers allows for a tenth of a second for each object.
func (*bucket) Writers() int { return 32 }

func (b *bucket) explain(name string, err error) error {
	if err == nil {
		return nil
	} else if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	} else if minio.ToErrorResponse(err).Code == minio.AccessDenied {
		err = fmt.Errorf("%w: %w", fs.ErrPermission, err)
	} else if minio.ToErrorResponse(err).StatusCode == http.StatusInsufficientStorage {
		err = fmt.Errorf("%w: %w", syscall.ENOSPC, err)
	}
	return fmt.Errorf("%v/%s: %w", b, name, err)
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return b.explain(name, err)
}

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	object, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.explain(name, err)
	}
	defer object.Close()
	data, err := io.ReadAll(object)
	return data, b.explain(name, err)
}

func (b *bucket) List(ctx context.Context, folder string) (objects []Object, err error) {
	for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + folder + "/", Recursive: true}) {
		if o.Err != nil {
			return nil, b.explain(folder, o.Err)
		} else if !strings.HasSuffix(o.Key, "/") {
			objects = append(objects, Object{strings.TrimPrefix(o.Key, b.prefix), o.Size, o.LastModified})
		}
	}
	return inOrder(objects), ctx.Err() // a list that was cut short must not pass for whole
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.explain(name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}
