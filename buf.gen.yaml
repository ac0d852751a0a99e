# After changing a .proto file, run `buf generate`. The output is committed, so a build needs only Go.
version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=meridian
  - local: protoc-gen-connect-go
    out: .
    opt: module=meridian
