# One node of a Meridian grid: see "In a container" in docs/deploy.md.
# No image has been built from this file. Tests run the program in the same way, without a container.
FROM docker.io/library/golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -pgo=deploy/meridian.pgo -o /out/usr/local/bin/meridian ./cmd/meridian \
 && mkdir -p /out/etc/ssl/certs /out/etc/meridian /volume \
 && cp /etc/ssl/certs/ca-certificates.crt /out/etc/ssl/certs/

FROM scratch
COPY --from=build /out/ /
COPY --from=build --chown=65532:65532 /volume /var/lib/meridian
USER 65532:65532
VOLUME /var/lib/meridian
# Never add --init here: a replica that has lost its disk must catch up, not start afresh.
ENTRYPOINT ["/usr/local/bin/meridian", "node", "/etc/meridian", "--data", "/var/lib/meridian"]
