# From the repository's root: docker build -f deploy/Dockerfile -t shardline .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /out/shardline ./cmd/shardline && mkdir /out/data
# These show a node that its group is its own. Kubernetes' fsGroup lets that group write to the data.
RUN mkdir /out/etc && echo 'shardline:x:65532:65532::/data:' >/out/etc/passwd && echo 'shardline:x:65532:' >/out/etc/group

FROM scratch
COPY --from=build /out/shardline /shardline
COPY --from=build /out/etc /etc
COPY --from=build --chown=65532:65532 /out/data /data
USER 65532:65532
VOLUME /data
EXPOSE 7400
ENTRYPOINT ["/shardline"]
CMD ["serve", "--data", "/data"]
